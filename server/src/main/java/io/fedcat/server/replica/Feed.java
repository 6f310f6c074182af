package io.fedcat.server.replica;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A voter's service to read replicas, on the peer loop. It sends nothing unasked and keeps nothing for a replica's sake,
 * so a slow one costs it less than a quick one.
 */
public final class Feed {
    /** Barriers run on this loop too, so a replica that is behind catches up in small steps. */
    static final int ENOUGH_BYTES = 512 << 10;

    private static final int MAX_CURSORS = 1024;

    private record Cursor(long series, long sent) {}

    private final ReadBarrier barrier;
    private final ReplicatedCatalog machine;
    private final RecentEntries tail;
    private final Runnable requireServing;
    private final ReadQueue readQueue;
    private final SnapshotSender copies;
    private final Map<Member, Cursor> cursors = new HashMap<>();

    /** @param requireServing throws while this voter may not answer clients */
    public Feed(
            Network peers,
            ReadBarrier barrier,
            ReplicatedCatalog machine,
            RecentEntries tail,
            Runnable requireServing) {
        this.barrier = barrier;
        this.machine = machine;
        this.tail = tail;
        this.requireServing = requireServing;
        this.readQueue = new ReadQueue(peers.loop(), barrier, Long.MAX_VALUE);
        this.copies = new SnapshotSender(peers.loop());
    }

    public CompletableFuture<byte[]> answerPull(Member replica, byte[] request) {
        Pull pull = Pull.decode(request);
        return whenFresh(() -> deliver(replica, pull).encode());
    }

    /** An empty request opens a copy of the catalog. Each further one names that copy, and gets its next bytes. */
    public CompletableFuture<byte[]> answerCopy(Member unusedReplica, byte[] request) {
        return request.length == 0
                ? whenFresh(() -> {
                    Applied fresh = barrier.fresh();
                    long id = copies.open(fresh.catalog());
                    return fresh.checkpoint().write(new ByteWriter().number(id)).toArray();
                })
                : copies.next(new ByteReader(request).number());
    }

    private Delivery deliver(Member replica, Pull pull) {
        Cursor cursor = cursors.get(replica);
        long after =
                cursor != null && cursor.series == pull.series() ? Math.max(cursor.sent, pull.after()) : pull.after();
        Checkpoint confirmed = barrier.fresh().checkpoint();
        // Entries that are still held back go too, so that the replica has applied them by the time they are revealed.
        RecentEntries.Run run = tail.read(after, machine.appliedIndex(), ENOUGH_BYTES);
        if (cursors.size() >= MAX_CURSORS) {
            cursors.clear();
        }
        cursors.put(replica, new Cursor(pull.series(), run == null ? after : run.through()));
        return new Delivery(confirmed, Objects.toString(machine.leader(), ""), after, run);
    }

    private CompletableFuture<byte[]> whenFresh(Supplier<byte[]> answer) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        try {
            requireServing.run();
            readQueue.enter(ReadQueue.NODE, 0, unused -> reply.complete(answer.get()), reply::completeExceptionally);
        } catch (CatalogException e) {
            reply.completeExceptionally(e);
        }
        return reply;
    }
}
