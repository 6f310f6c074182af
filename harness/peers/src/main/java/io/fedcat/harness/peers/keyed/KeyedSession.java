package io.fedcat.harness.peers.keyed;

import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.table.TableName;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A client of a store of keys. A table's version is the number of its writes, and nothing is ever collected. */
public final class KeyedSession implements Session {
    private final Cuts cuts;
    private final KeyedWriter writer;

    public KeyedSession(Cuts cuts, Shelf shelf) {
        this.cuts = cuts;
        this.writer = new KeyedWriter(shelf);
    }

    @Override
    public Executor thread() {
        return cuts.thread();
    }

    @Override
    public CompletableFuture<Answer> cut(TableName table) {
        return cuts.cut(table).thenApply(read -> new Answer(read.changedAt(), Long.MAX_VALUE, read));
    }

    @Override
    public void forget(TableName table) {
        cuts.forget(table);
    }

    @Override
    public <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request) {
        return writer.submit(request);
    }

    @Override
    public Runnable keepRenewed(Claim claim) {
        return () -> {};
    }

    @Override
    public CompletableFuture<Optional<IncrementalRetention>> retention(TableName table, IncrementalRetention known) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public void close() {
        cuts.close();
    }
}
