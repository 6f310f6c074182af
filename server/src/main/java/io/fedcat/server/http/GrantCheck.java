package io.fedcat.server.http;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.security.Requester;
import io.fedcat.server.state.ReplicatedCatalog;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.function.Consumer;

/**
 * Checks the grants of the writes that enter on one event loop, so that a forbidden write never reaches the log.
 *
 * <p>A write that passes by the grants that this node has applied goes on at once, since the state machine checks it
 * again. A write that fails is checked again behind the read barrier, since its grant may have been saved a moment ago.
 */
final class GrantCheck {
    /** Forbidden writes may take only a small part of the queue in which cuts wait for the barrier. */
    private static final int MAX_WAITING = 2048;

    private final ReplicatedCatalog machine;
    private final ReadEndpoints reads;
    private int waiting;

    GrantCheck(ReplicatedCatalog machine, ReadEndpoints reads) {
        this.machine = machine;
        this.reads = reads;
    }

    /** @param check throws unless the rights are enough */
    Future<Void> require(Requester requester, Consumer<Rights> check) {
        return passesLocally(requester, check) ? Future.succeededFuture() : behindBarrier(requester, check);
    }

    boolean passesLocally(Requester requester, Consumer<Rights> check) {
        try {
            check.accept(requester.rightsIn(machine.view()));
            return true;
        } catch (CatalogException perhapsStale) {
            return false;
        }
    }

    /**
     * Answers a write that was dropped by grants that may have been stale. The future always fails: as {@code forbidden}
     * if the newest grants agree, and otherwise as {@code unavailable}, which makes the client send the write again.
     */
    <T> Future<T> confirmDenial(Requester requester, Consumer<Rights> check) {
        return behindBarrier(requester, check)
                .compose(granted -> Future.failedFuture(ErrorCode.UNAVAILABLE.exception(
                        "the grant had not reached every node yet; send the write again")));
    }

    private Future<Void> behindBarrier(Requester requester, Consumer<Rights> check) {
        if (waiting >= MAX_WAITING) {
            return Future.failedFuture(
                    ErrorCode.OVERLOADED.exception("too many writes that seem to lack a grant are waiting"));
        }
        Promise<Void> confirmed = Promise.promise();
        waiting++;
        try {
            reads.whenFresh(
                    fresh -> {
                        check.accept(requester.rightsIn(fresh));
                        confirmed.complete();
                    },
                    confirmed::tryFail);
        } catch (CatalogException notServing) {
            confirmed.tryFail(notServing);
        }
        return confirmed.future().andThen(unused -> waiting--);
    }
}
