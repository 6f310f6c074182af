package io.fedcat.harness.bench.subject;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.table.TableName;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;

/** One client. It is called only on its {@link #thread}, and its futures complete there. */
public interface Session {
    /** A cut that takes longer has failed. */
    Duration PATIENCE = Duration.ofSeconds(5);

    /** How many tables a client may remember. */
    int HELD_TABLES = 64;

    /** The event loop behind the {@link #thread} that calls this, for its timers. */
    static ScheduledExecutorService currentLoop() {
        return requireNonNull(ThreadExecutorMap.currentExecutor(), "expected a client's thread; found another");
    }

    /** One of Netty's event loops. */
    Executor thread();

    /** Tries for about {@link #PATIENCE}, and then fails. */
    CompletableFuture<Answer> cut(TableName table);

    void forget(TableName table);

    /** Sends a commit, or asks for a claim, until the outcome is known or can never be. */
    <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request);

    /** Renews a claim until the returned action is run. */
    Runnable keepRenewed(Claim claim);

    /** What the collector must keep. It is empty if the system does not say, and then nothing is collected. */
    CompletableFuture<Optional<IncrementalRetention>> retention(TableName table, IncrementalRetention known);

    void close();
}
