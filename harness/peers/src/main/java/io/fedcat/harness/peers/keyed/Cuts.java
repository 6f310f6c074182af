package io.fedcat.harness.peers.keyed;

import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One client's way to read. Its futures complete on its thread. */
public interface Cuts {
    Executor thread();

    CompletableFuture<Table> cut(TableName table);

    void forget(TableName table);

    void close();
}
