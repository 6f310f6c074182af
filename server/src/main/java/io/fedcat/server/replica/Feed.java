package io.fedcat.server.replica;

import io.fedcat.catalog.CachedCatalog;
import io.fedcat.catalog.CachedTable;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import io.fedcat.server.peer.Network;
import io.fedcat.server.query.Query;
import io.fedcat.server.query.QueryPool;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.security.ForwardedCallers;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.ReplicatedCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A voter's service to read replicas, on the peer loop. It sends nothing unasked, so a slow replica costs it less than a
 * quick one.
 */
public final class Feed {
    /** Barriers run on this loop too, so a replica that is behind catches up in small steps. */
    static final int ENOUGH_BYTES = 512 << 10;

    private static final int MAX_CURSORS = 1024;
    private static final int MAX_INTERESTS = 64;
    private static final long GONE_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int QUERY_THREADS_PER_PRINCIPAL = 2;
    private static final byte[] NOTHING = new byte[0];

    private record Cursor(long series, long sent, long atNanos) {}

    private final ReadBarrier barrier;
    private final ReadIndexProtocol readIndex;
    private final ReplicatedCatalog machine;
    private final RecentChanges changes;
    private final QueryRunner queries;
    private final ForwardedCallers callers;
    private final Runnable requireServing;
    private final ReadQueue readQueue;
    private final QueryPool queryPool = new QueryPool(QUERY_THREADS_PER_PRINCIPAL);
    private final Transfers transfers = new Transfers();
    private final Map<Member, Cursor> cursors = new HashMap<>();

    private final Map<Member, Interest> interests = new HashMap<>();

    /** @param requireServing throws while this voter may not answer clients */
    public Feed(
            Network peers,
            ReadBarrier barrier,
            ReadIndexProtocol readIndex,
            ReplicatedCatalog machine,
            RecentChanges changes,
            QueryRunner queries,
            ForwardedCallers callers,
            Runnable requireServing) {
        this.callers = callers;
        this.barrier = barrier;
        this.readIndex = readIndex;
        this.machine = machine;
        this.changes = changes;
        this.queries = queries;
        this.requireServing = requireServing;
        this.readQueue = new ReadQueue(peers.loop(), barrier, Long.MAX_VALUE);
    }

    /** A leader answers at once if the replica counts the quorum itself. Otherwise the pull waits for this voter's barrier. */
    public CompletableFuture<byte[]> answerPull(Member replica, byte[] request) {
        Pull pull = Pull.decode(request);
        ReadIndexProtocol.LeaderReply asLeader = pull.countsQuorum() ? readIndex.replyAsLeader() : null;
        return asLeader == null
                ? whenFresh(() -> deliver(replica, pull, barrier.fresh(), NOTHING))
                : CompletableFuture.completedFuture(deliver(replica, pull, asLeader.revealed(), asLeader.encoded()));
    }

    /** Gives a confirmed entry, and the {@link CachedCatalog} with which a replica starts from there. */
    public CompletableFuture<byte[]> answerCopy(Member unusedReplica, byte[] unusedRequest) {
        return whenFresh(() -> {
            Applied fresh = barrier.fresh();
            return transfers
                    .offer(fresh.checkpoint().write(new ByteWriter()), out -> CachedCatalog.write(fresh.catalog(), out))
                    .toArray();
        });
    }

    public CompletableFuture<byte[]> answerChunk(Member unusedReplica, byte[] request) {
        return transfers.answerChunk(request);
    }

    /**
     * Answers {@link RemoteQueries}. The request has passed the replica's barrier, so any confirmed catalog from that entry on
     * will do. An empty request is a ping.
     */
    public CompletableFuture<byte[]> answerQuery(Member replica, byte[] request) {
        // A voter whose disk has stalled cannot read its history. It fails the ping, so that the replica asks another.
        return CompletableFuture.runAsync(requireServing, Runnable::run)
                .thenCompose(serving -> request.length == 0
                        ? CompletableFuture.completedFuture(NOTHING)
                        : run(replica, new ByteReader(request)));
    }

    private CompletableFuture<byte[]> run(Member replica, ByteReader in) {
        long confirmedIndex = in.number();
        String authorization = in.text();
        Query query = Query.read(in);
        CompletableFuture<byte[]> ready = barrier.fresh().index() >= confirmedIndex
                ? CompletableFuture.completedFuture(NOTHING)
                : whenFresh(() -> NOTHING);
        return ready.thenCompose(unused -> callers.check(replica, authorization))
                .thenCompose(asker -> {
                    String principal =
                            asker.rightsIn(barrier.fresh().view()).identity().principal();
                    return queryPool.submit(principal, () -> {
                        Rights rights = asker.rightsIn(barrier.fresh().view());
                        query.requireAllowed(rights);
                        return transfers
                                .offer(new ByteWriter(), queries.run(query, rights, authorization))
                                .toArray();
                    });
                });
    }

    private byte[] deliver(Member replica, Pull pull, Applied revealed, byte[] leaderReply) {
        Cursor cursor = cursors.get(replica);
        long applied = pull.after().index();
        long after = cursor != null && cursor.series == pull.series() ? Math.max(cursor.sent, applied) : applied;
        Interest interest = interestOf(replica);
        RecentChanges.Run all = changes.read(after, revealed.index(), ENOUGH_BYTES);
        RecentChanges.Run run = all == null || interest == null ? all : all.withDeltas(interest::takeDelta);
        if (cursors.size() >= MAX_CURSORS) {
            cursors.clear();
        }
        cursors.put(replica, new Cursor(pull.series(), run == null ? after : run.through(), System.nanoTime()));
        boolean forked = machine.checkpoints()
                .at(applied)
                .filter(own -> !own.equals(pull.after()))
                .isPresent();
        ByteWriter tables = new ByteWriter();
        if (run != null && run.through() == revealed.index()) {
            for (TableName name : pull.wanted()) {
                if (run.entries().limit() + tables.size() < ENOUGH_BYTES) {
                    int start = tables.size();
                    CachedTable.write(tables, revealed.catalog(), name);
                    if (interest != null) {
                        interest.loaded(name, tables.size() - start);
                    }
                }
            }
        }
        String leader = Objects.toString(machine.leader(), "");
        return new Delivery(revealed.checkpoint(), leaderReply, leader, forked, tables.toArray(), after, run).encode();
    }

    /** Null if there is no room for one more. That replica then gets every delta. */
    private @Nullable Interest interestOf(Member replica) {
        if (!interests.containsKey(replica)) {
            interests.keySet().removeIf(this::isGone);
        }
        return interests.computeIfAbsent(replica, first -> interests.size() < MAX_INTERESTS ? new Interest() : null);
    }

    private boolean isGone(Member replica) {
        Cursor cursor = cursors.get(replica);
        return cursor == null || System.nanoTime() - cursor.atNanos > GONE_AFTER_NANOS;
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
