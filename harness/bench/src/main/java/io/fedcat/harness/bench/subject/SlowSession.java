package io.fedcat.harness.bench.subject;

import io.fedcat.model.table.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A client that freezes with answers under way. It is called only on its {@link #thread}. */
public interface SlowSession {
    Executor thread();

    /** Sends a cold request at once, whatever is under way. The future completes on the client's thread. */
    CompletableFuture<Answer> cut(TableName table);

    /** Stops reading from the connection, which stays open. */
    void freeze();

    void wake();
}
