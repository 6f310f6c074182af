package io.fedcat.workers;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import java.time.Duration;

/**
 * What every worker needs. The client and the stores stay the caller's to close, and workers may share them.
 *
 * @param name who the worker is, in claims, history and events
 * @param claimTtl how long a worker that died or froze keeps others waiting
 * @param patience how long to wait for another's claim, or for an unknown outcome, before a round fails. It should be
 *     longer than anyone's {@code claimTtl}.
 */
public record WorkerContext(
        FedcatClient client,
        Stores stores,
        TableName table,
        String name,
        Listener listener,
        Duration claimTtl,
        Duration patience,
        Segmenting segmenting) {

    public static final Duration DEFAULT_CLAIM_TTL = Duration.ofSeconds(10);

    /** With events logged, claims of ten seconds and a minute's patience. */
    public static WorkerContext of(FedcatClient client, Stores stores, TableName table, String name) {
        return new WorkerContext(
                client,
                stores,
                table,
                name,
                Listener.logging(),
                DEFAULT_CLAIM_TTL,
                Duration.ofMinutes(1),
                Segmenting.ofThisProcess());
    }

    public WorkerContext withName(String newName) {
        return new WorkerContext(client, stores, table, newName, listener, claimTtl, patience, segmenting);
    }

    public WorkerContext withListener(Listener newListener) {
        return new WorkerContext(client, stores, table, name, newListener, claimTtl, patience, segmenting);
    }

    public WorkerContext withClaimTtl(Duration newClaimTtl) {
        return new WorkerContext(client, stores, table, name, listener, newClaimTtl, patience, segmenting);
    }

    public WorkerContext withPatience(Duration newPatience) {
        return new WorkerContext(client, stores, table, name, listener, claimTtl, newPatience, segmenting);
    }

    public WorkerContext withSegmenting(Segmenting newSegmenting) {
        return new WorkerContext(client, stores, table, name, listener, claimTtl, patience, newSegmenting);
    }

    /** Reports a step that was taken under no claim. */
    public void report(Step step, String source, long count, String detail) {
        listener.on(new Event(step, name, table, source, LaneSet.NONE, 0, count, detail, null));
    }

    public void reportFailure(RuntimeException failure) {
        listener.on(new Event(Step.FAILED, name, table, "", LaneSet.NONE, 0, 0, failure.toString(), failure));
    }
}
