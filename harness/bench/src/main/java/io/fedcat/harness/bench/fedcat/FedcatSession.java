package io.fedcat.harness.bench.fedcat;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.table.TableName;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** One shipped client. */
record FedcatSession(FedcatClient client) implements Session {
    /** A future would wrap each failure with a stack trace, and under overload those would fill the readers' threads. */
    private static final class Failed extends CompletionException {
        Failed(Throwable cause) {
            super(cause);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    @Override
    public Executor thread() {
        return client.eventLoop();
    }

    @Override
    public CompletableFuture<Answer> cut(TableName table) {
        return client.cut(table).handle((cut, failure) -> {
            if (failure != null) {
                throw new Failed(failure);
            }
            return new Answer(cut.version(), cut.cut().pinnedForMs(), cut.table());
        });
    }

    @Override
    public void forget(TableName table) {
        client.forget(table);
    }

    @Override
    public <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request) {
        return client.newRequestId()
                .handle((id, noMajority) -> id == null ? submit(request) : submit(id, request))
                .thenCompose(outcome -> outcome);
    }

    @Override
    public Runnable keepRenewed(Claim claim) {
        return client.keepRenewed(claim)::stopRenewing;
    }

    @Override
    public CompletableFuture<Optional<IncrementalRetention>> retention(TableName table, IncrementalRetention known) {
        return client.retention(table, known).thenApply(Optional::of);
    }

    @Override
    public void close() {
        client.close();
    }

    private <R extends Receipt> CompletableFuture<Outcome<R>> submit(RequestId id, Request<R> request) {
        return client.submit(id, request)
                .thenCompose(outcome -> outcome instanceof Outcome.Unknown<R> unknown && !unknown.forgotten()
                        ? submit(id, request)
                        : CompletableFuture.completedFuture(outcome));
    }
}
