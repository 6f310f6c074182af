package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.Rounds;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A read replica's pulls, on the peer loop. A pull is its round: the voter answers only after a majority round that
 * began after the pull arrived, so the answer covers all that was saved or served before the pull was sent.
 */
public final class Subscription implements Rounds {
    static final long TIMEOUT_MS = 1500;

    /** Without readers it pulls this often, to keep up and to wake those who wait for a table's next change. */
    private static final long IDLE_MS = 50;

    /** A replica that is behind gets a full reply to each pull, so it has no more than this many under way. */
    private static final int MAX_WHILE_BEHIND = 4;

    private final Network peers;
    private final ReplicatedCatalog machine;
    private final UpstreamSelector feeders;
    private final Executor applyThread;
    private final LongSupplier clockNanos;
    private final FeedTimeout patience;

    /** Each voter's unanswered pulls, of any series. */
    private final Map<Member, Integer> owed = new HashMap<>();

    private volatile @Nullable Mirror mirror;
    private volatile @Nullable String trouble = "no voter has answered yet";
    private boolean openingCopy;
    private long newestConfirmed;
    private @Nullable Series series;
    private long pulledAtNanos;
    private String leader = "";

    /** Pulls to one voter, of which no reply has been lost. */
    private static final class Series {
        final long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        final Member voter;
        final Mirror mirror;
        int unanswered;

        /** Whether its last reply had all that the voter had confirmed. */
        boolean level;

        /** If nothing has come by then, the voter may be frozen or cut off. Its answer still counts if it comes. */
        long silentAtNanos;

        Series(Member voter, Mirror mirror) {
            this.voter = voter;
            this.mirror = mirror;
        }
    }

    public Subscription(NodeConfig config, Network peers, NodeDirectory nodeDirectory, ReplicatedCatalog machine) {
        this(
                peers,
                new UpstreamSelector(config.zoneName(), nodeDirectory::present, System::nanoTime),
                machine,
                Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-apply", true)),
                System::nanoTime);
    }

    Subscription(
            Network peers,
            UpstreamSelector feeders,
            ReplicatedCatalog machine,
            Executor applyThread,
            LongSupplier clockNanos) {
        this.peers = peers;
        this.feeders = feeders;
        this.machine = machine;
        this.applyThread = applyThread;
        this.clockNanos = clockNanos;
        this.patience = new FeedTimeout(clockNanos.getAsLong());
        this.pulledAtNanos = clockNanos.getAsLong();
    }

    public void start() {
        peers.loop().scheduleWithFixedDelay(this::keepUp, 0, IDLE_MS, MILLISECONDS);
    }

    public boolean hasCaughtUp() {
        Mirror current = mirror;
        return current != null && current.hasCaughtUp();
    }

    /** What keeps it from answering clients, if anything. */
    public @Nullable String waitingFor() {
        String why = trouble;
        if (why != null) {
            return "a voter that reaches a majority: " + why;
        }
        return hasCaughtUp() ? null : "its copy of the catalog to load";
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
            current.silentAtNanos = sentNanos + patience.nanos();
        }
        owed.merge(current.voter, 1, Integer::sum);
        long confirmedBefore = newestConfirmed;
        Pull pull = new Pull(current.id, current.mirror.received());
        return peers.call(current.voter, MessageType.FEED, pull.encode(), TIMEOUT_MS)
                .thenApply(reply -> take(current, confirmedBefore, Delivery.decode(reply)))
                .whenComplete((confirmed, failure) -> ended(current, sentNanos, failure));
    }

    private boolean hasRoomIn(Series current) {
        int mostWhileBehind = patience.arePullsPrompt() ? MAX_WHILE_BEHIND : 1;
        return !current.mirror.isFull() && (current.level || current.unanswered < mostWhileBehind);
    }

    private void ended(Series of, long sentNanos, @Nullable Throwable failure) {
        long now = clockNanos.getAsLong();
        of.unanswered--;
        owed.computeIfPresent(of.voter, (same, count) -> count > 1 ? count - 1 : null);
        if (failure == null) {
            trouble = null;
            feeders.answered(of.voter, now - sentNanos);
            patience.answered(sentNanos, now);
            of.silentAtNanos = now + patience.nanos();
            if (of.mirror.received() < newestConfirmed && of.unanswered == 0) {
                pull();
            }
        } else {
            patience.failed(sentNanos, now);
            if (of.equals(series)) {
                giveUpOn(of.voter, Problem.of(failure).message());
            } else {
                feeders.shun(of.voter);
            }
        }
    }

    private void keepUp() {
        Mirror current = mirror;
        if (current == null || current.isAbandoned()) {
            openCopy();
        } else if (clockNanos.getAsLong() - pulledAtNanos >= MILLISECONDS.toNanos(IDLE_MS)) {
            pull();
        }
    }

    private void openCopy() {
        Member voter = feeders.best(this::mayBeAsked);
        if (voter == null || openingCopy) {
            return;
        }
        openingCopy = true;
        long confirmedBefore = newestConfirmed;
        peers.call(voter, MessageType.COPY, new byte[0], TIMEOUT_MS).whenComplete((reply, failure) -> {
            openingCopy = false;
            if (failure == null) {
                ByteReader in = new ByteReader(reply);
                Download copy = new Download(peers, voter, in.number());
                Checkpoint copied = Checkpoint.read(in);
                requireNotAhead(confirmedBefore, copied.index());
                mirror = new Mirror(applyThread, machine, copied, copy);
                pull();
            } else {
                giveUpOn(voter, Problem.of(failure).message());
            }
        });
    }

    /** The series that the next pull belongs to; null if there is no copy to add entries to, or no voter to ask. */
    private @Nullable Series series() {
        if (series != null && series.unanswered > 0 && clockNanos.getAsLong() - series.silentAtNanos > 0) {
            giveUpOn(series.voter, "it is silent");
        }
        Mirror current = mirror;
        Member voter = feeders.best(this::mayBeAsked);
        if (current == null || current.isAbandoned() || voter == null) {
            return null;
        }
        if (series == null || !series.voter.equals(voter) || !series.mirror.equals(current)) {
            series = new Series(voter, current);
        }
        return series;
    }

    /** A new series starts from the last entry received, so a voter that is still answering an old one would send twice. */
    private boolean mayBeAsked(Member voter) {
        return !owed.containsKey(voter) || (series != null && series.voter.equals(voter));
    }

    private void giveUpOn(Member voter, String why) {
        trouble = voter.name() + " failed it (" + why + ")";
        feeders.shun(voter);
        series = null;
    }

    private Checkpoint take(Series from, long confirmedBefore, Delivery delivery) {
        requireNotAhead(confirmedBefore, delivery.confirmed().index());
        newestConfirmed = Math.max(newestConfirmed, delivery.confirmed().index());
        Mirror into = from.mirror;
        RecentEntries.Run run = delivery.run();
        if (run == null && delivery.after() == into.received() && !into.isAbandoned()) {
            into.abandon("it has fallen further behind than " + from.voter.name() + " remembers");
        }
        if (run == null || delivery.after() > into.received()) {
            throw ErrorCode.UNAVAILABLE.exception("entries after %d are missing", into.received());
        }
        from.level = run.through() >= delivery.confirmed().index();
        into.add(run, from.level);
        if (from.equals(series)) {
            follow(delivery.leader());
        }
        return delivery.confirmed();
    }

    private void follow(String newLeader) {
        if (!newLeader.equals(leader)) {
            leader = newLeader;
            machine.follow(newLeader.isEmpty() ? null : Member.parse(newLeader));
        }
    }

    /** Only an operator who vouches for disks that lack saved commits can bring this about. */
    private static void requireNotAhead(long confirmedBefore, long confirmed) {
        if (confirmedBefore > confirmed) {
            throw Halt.because(
                    "it has served entry " + confirmedBefore + ", but the voters' log ends at " + confirmed, null);
        }
    }
}
