package io.fedcat.server.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.CachedCatalog;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReplicaRound;
import io.fedcat.server.read.Rounds;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read replica's pulls, on the peer loop. A pull is the replica's round, and is confirmed in one of two ways. A pull from
 * the leader is part of a {@link ReplicaRound}, which takes one round trip. Any other pull is answered only after a round of
 * the voter's own. Either round begins after the pull does, so the answer covers all that was saved or served before.
 */
public final class Subscription implements Rounds {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

    static final long TIMEOUT_MS = 1500;

    /** Without readers it pulls this often, to keep up and to wake those who wait for a table's next change. */
    private static final long IDLE_MS = 50;

    /** A replica that is behind gets a full reply to each pull, so it has no more than this many under way. */
    private static final int MAX_WHILE_BEHIND = 4;

    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private final Network peers;
    private final ReplicatedCatalog machine;
    private final UpstreamSelector selector;
    private final IntSupplier voterCount;
    private final TermQuestions termQuestions;
    private final Executor copyThread;
    private final LongSupplier clockNanos;
    private final FeedTimeout timeout;
    private final Misses misses = new Misses();

    /** Each voter's unanswered pulls, of any series. */
    private final Map<Member, Integer> owed = new HashMap<>();

    /** Null while the replica needs a new copy. */
    private @Nullable TableCache cache;

    private volatile boolean caughtUp;
    private volatile @Nullable String trouble = "no voter has answered yet";
    private boolean copying;
    private long newestConfirmed;
    private @Nullable Series series;
    private long pulledAtNanos;
    private String leader = "";

    /** Pulls to one voter, of which no reply has been lost. */
    private static final class Series {
        final long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        final Member voter;
        final TableCache cache;

        /** The tables that its unanswered pulls have asked for. */
        final Set<TableName> loading = new HashSet<>();

        int unanswered;

        /** Whether its last reply had all that the voter had revealed. */
        boolean level;

        /** If nothing has come by then, the voter may be frozen or cut off. Its answer still counts if it comes. */
        long silentAtNanos;

        Series(Member voter, TableCache cache) {
            this.voter = voter;
            this.cache = cache;
        }
    }

    public Subscription(NodeConfig config, Network peers, NodeDirectory nodeDirectory, ReplicatedCatalog machine) {
        this(
                peers,
                new UpstreamSelector(config.zoneName(), nodeDirectory::present, System::nanoTime),
                () -> nodeDirectory.voters().size(),
                machine,
                Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-copy", true)),
                System::nanoTime);
    }

    Subscription(
            Network peers,
            UpstreamSelector selector,
            IntSupplier voterCount,
            ReplicatedCatalog machine,
            Executor copyThread,
            LongSupplier clockNanos) {
        this.peers = peers;
        this.selector = selector;
        this.voterCount = voterCount;
        this.termQuestions = new TermQuestions(peers, selector, clockNanos);
        this.machine = machine;
        this.copyThread = copyThread;
        this.clockNanos = clockNanos;
        this.timeout = new FeedTimeout(clockNanos.getAsLong());
        this.pulledAtNanos = clockNanos.getAsLong();
    }

    public void start() {
        peers.loop().scheduleWithFixedDelay(this::keepUp, 0, IDLE_MS, MILLISECONDS);
    }

    public boolean hasCaughtUp() {
        return caughtUp;
    }

    /** What keeps it from answering clients, if anything. */
    public @Nullable String waitingFor() {
        String why = trouble;
        if (why != null) {
            return "a voter that reaches a majority: " + why;
        }
        return caughtUp ? null : "its copy of the keys and grants to load";
    }

    /** Has the next round load these tables, in this principal's turn. Any thread may call it. */
    public void load(String principal, List<TableName> tables) {
        misses.add(principal, tables);
    }

    @Override
    public CompletableFuture<Checkpoint> begin(boolean troubled, long reads) {
        return pull();
    }

    private CompletableFuture<Checkpoint> pull() {
        Series current = series();
        if (current == null || !hasRoomIn(current)) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("this replica is behind"));
        }
        long sentNanos = clockNanos.getAsLong();
        pulledAtNanos = sentNanos;
        if (current.unanswered++ == 0) {
            current.silentAtNanos = sentNanos + timeout.nanos();
        }
        owed.merge(current.voter, 1, Integer::sum);
        long confirmedBefore = newestConfirmed;
        ReplicaRound round = selector.leads(current.voter)
                ? termQuestions.begin(current.voter, voterCount.getAsInt(), timeout.nanos())
                : null;
        List<TableName> wanted = misses.take(table -> !current.cache.covers(table) && current.loading.add(table));
        Pull pull = new Pull(current.id, current.cache.checkpoint(), round != null, wanted);
        return peers.call(current.voter, MessageType.FEED, pull.encode(), TIMEOUT_MS)
                .thenApply(reply -> take(current, pull, Delivery.decode(reply)))
                .whenComplete((delivery, failure) -> ended(current, pull, sentNanos, failure))
                .thenCompose(delivery -> awaitQuorum(current, round, delivery))
                .thenApply(delivery -> confirmed(current, confirmedBefore, delivery));
    }

    private boolean hasRoomIn(Series current) {
        return current.level || current.unanswered < (timeout.arePullsPrompt() ? MAX_WHILE_BEHIND : 1);
    }

    /** Applies a delivery. Its entries are committed, but none of them is served until a round has confirmed it. */
    private Delivery take(Series from, Pull pull, Delivery delivery) {
        if (delivery.forked()) {
            throw fromAnotherHistory("its running hash at entry " + pull.after().index() + " differs from the voters'");
        }
        RecentChanges.Run run = delivery.run();
        long applied = from.cache.checkpoint().index();
        if (run == null && delivery.after() == applied && from.cache.equals(cache)) {
            LOG.warn(
                    "This replica starts again from a new copy of the catalog, because it has fallen further behind than {} remembers",
                    from.voter.name());
            cache = null;
            caughtUp = false;
        }
        if (run == null || delivery.after() > applied || !from.cache.equals(cache)) {
            throw ErrorCode.UNAVAILABLE.exception("entries after %d are missing", applied);
        }
        try {
            from.cache.update(run, delivery.revealed().index(), pull.wanted(), new ByteReader(delivery.tables()));
        } catch (RuntimeException e) {
            throw Halt.because(
                    "the changes after entry " + applied + " cannot be applied",
                    () -> "Start this read replica again, with the voters' release.",
                    e);
        }
        from.level = run.through() >= delivery.revealed().index();
        if (from.equals(series)) {
            follow(delivery.leader());
        }
        return delivery;
    }

    private void ended(Series of, Pull pull, long sentNanos, @Nullable Throwable failure) {
        long now = clockNanos.getAsLong();
        of.unanswered--;
        pull.wanted().forEach(of.loading::remove);
        owed.computeIfPresent(of.voter, (same, count) -> count > 1 ? count - 1 : null);
        if (failure == null) {
            selector.answered(of.voter, now - sentNanos);
            timeout.answered(sentNanos, now);
            of.silentAtNanos = now + timeout.nanos();
            if (!of.level && of.unanswered == 0) {
                pull();
            }
        } else {
            timeout.failed(sentNanos, now);
            if (of.equals(series)) {
                giveUpOn(of.voter, Problem.of(failure).message());
            } else {
                selector.shun(of.voter);
            }
        }
    }

    /** A delivery without a leader's reply has passed its voter's barrier, and needs nothing more. */
    private CompletableFuture<Delivery> awaitQuorum(Series from, @Nullable ReplicaRound round, Delivery delivery) {
        if (delivery.leaderReply().length == 0) {
            return CompletableFuture.completedFuture(delivery);
        }
        requireNonNull(round).answered(from.voter, delivery.leaderReply());
        return round.confirmed()
                .whenComplete((unused, failure) -> {
                    if (round.isRejected() && from.equals(series)) {
                        giveUpOn(from.voter, "a majority does not follow it");
                    }
                })
                .thenApply(unused -> delivery);
    }

    private Checkpoint confirmed(Series from, long confirmedBefore, Delivery delivery) {
        long index = delivery.revealed().index();
        requireNotAhead(confirmedBefore, index);
        newestConfirmed = Math.max(newestConfirmed, index);
        trouble = null;
        if (from.level && from.cache.equals(cache)) {
            caughtUp = true;
        }
        return delivery.revealed();
    }

    private void keepUp() {
        if (cache == null) {
            copy();
        } else if (clockNanos.getAsLong() - pulledAtNanos >= MILLISECONDS.toNanos(IDLE_MS)) {
            pull();
        }
    }

    private void copy() {
        Member voter = selector.best(this::mayBeAsked);
        if (voter == null || copying) {
            return;
        }
        copying = true;
        long confirmedBefore = newestConfirmed;
        peers.call(voter, MessageType.COPY, new byte[0], TIMEOUT_MS)
                .thenApplyAsync(reply -> download(voter, new ByteReader(reply)), copyThread)
                .whenCompleteAsync(
                        (copy, failure) -> {
                            copying = false;
                            if (failure == null) {
                                requireNotAhead(confirmedBefore, copy.getKey().index());
                                cache = new TableCache(machine, MAX_CACHE_BYTES, copy.getKey(), copy.getValue());
                                pull();
                            } else {
                                giveUpOn(voter, Problem.of(failure).message());
                            }
                        },
                        peers.loop());
    }

    private Map.Entry<Checkpoint, CachedCatalog> download(Member voter, ByteReader reply) {
        Checkpoint copied = Checkpoint.read(reply);
        try (InputStream in = Download.of(reply, peers, voter)) {
            return Map.entry(copied, CachedCatalog.read(in));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The series that the next pull belongs to; null if there is no copy to apply changes to, or no voter to ask. */
    private @Nullable Series series() {
        if (series != null && series.unanswered > 0 && clockNanos.getAsLong() - series.silentAtNanos > 0) {
            giveUpOn(series.voter, "it is silent");
        }
        Member voter = selector.best(this::mayBeAsked);
        if (cache == null || voter == null) {
            return null;
        }
        if (series == null || !series.voter.equals(voter) || !series.cache.equals(cache)) {
            series = new Series(voter, cache);
        }
        return series;
    }

    /** A new series starts from the last entry applied, so a voter that is still answering an old one would send twice. */
    private boolean mayBeAsked(Member voter) {
        return !owed.containsKey(voter) || (series != null && series.voter.equals(voter));
    }

    private void giveUpOn(Member voter, String why) {
        trouble = voter.name() + " failed it (" + why + ")";
        selector.shun(voter);
        series = null;
    }

    private void follow(String newLeader) {
        if (!newLeader.equals(leader)) {
            leader = newLeader;
            machine.follow(newLeader.isEmpty() ? null : Member.parse(newLeader));
        }
    }

    private static void requireNotAhead(long confirmedBefore, long confirmed) {
        if (confirmedBefore > confirmed) {
            throw fromAnotherHistory(
                    "it has served entry " + confirmedBefore + ", but the voters' log ends at " + confirmed);
        }
    }

    /** Only an operator who vouches for disks that lack saved commits can bring this about. */
    private static AssertionError fromAnotherHistory(String evidence) {
        return Halt.because(
                "this node's catalog has diverged: " + evidence,
                () -> "A read replica only needs to be started again.",
                null);
    }
}
