package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.barrier.Confirmer;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.peer.Network;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries the other voters in rounds, and tells the gate what they hold, until it is cleared. Runs on the peer loop. */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long PAUSE_MS = 25;

    /** Any ordinary start waits this long, so it is not worth a warning. */
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final long startId = new SecureRandom().nextLong();
    private final NodeConfig config;
    private final Network peers;
    private final Gate gate;
    private final DiskState disk;
    private final Confirmer confirmer;

    private volatile Survey last;
    private long warnAtNanos = System.nanoTime() + QUIET_NANOS;

    public Recovery(NodeConfig config, Network peers, Gate gate, DiskState disk, Confirmer confirmer) {
        this.config = config;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.confirmer = confirmer;
        this.last = new Survey(config.member(), config.peers(), report(), Map.of());
    }

    public void start() {
        peers.loop().execute(this::round);
    }

    /** Answers another node's query. */
    public CompletableFuture<byte[]> answer(Member unusedAsker, byte[] unusedQuery) {
        return CompletableFuture.completedFuture(report().encode());
    }

    /** Completes once another node is cleared and its log names it as a voter. Fails if it stops answering. */
    public CompletableFuture<Void> awaitClearedVoter(Member voter) {
        if (voter.equals(config.member())) {
            return CompletableFuture.completedFuture(null);
        }
        return Report.ask(peers, voter)
                .thenComposeAsync(
                        report -> report.cleared() && report.voters().contains(voter)
                                ? CompletableFuture.completedFuture(null)
                                : awaitClearedVoter(voter),
                        CompletableFuture.delayedExecutor(PAUSE_MS, MILLISECONDS, peers.loop()));
    }

    /** Opens the gate on what the nodes that can be reached hold, and returns the voters according to them. */
    public CompletableFuture<List<Member>> vouch() {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (gate.isCleared()) {
                        return disk.voters();
                    }
                    if (last.voters().isEmpty()) {
                        throw ErrorCode.BAD_MEMBERSHIP.exception(
                                "expected this node, or one that it can reach, to hold the catalog; found only empty disks");
                    }
                    gate.vouch(last.highestTerm(), last.bestPosition());
                    return last.voters();
                },
                peers.loop());
    }

    public boolean isOutsider() {
        List<Member> voters = gate.isCleared() ? disk.voters() : last.voters();
        return !voters.isEmpty() && !voters.contains(config.member());
    }

    /** What keeps this voter from answering clients, or null if nothing does. */
    public @Nullable String waitingFor() {
        if (gate.isCleared()) {
            return null;
        }
        Survey survey = last;
        if (survey.voters().isEmpty()) {
            return "an answer from any of " + names(config.peers())
                    + ", since this disk is empty. A new cluster must be founded first: fedcat cluster found";
        }
        String silent = names(survey.silent());
        if (!gate.isOpen()) {
            return "answers from all the other voters, since it cannot tell whether its disk is up to date; " + silent
                    + " have not answered. Start them, or remove this voter and add it again while a majority serves."
                    + " If they are gone for good and nothing saved is only on them: fedcat node vouch "
                    + config.member().name();
        }
        return "a leader to bring its log to " + gate.floor()
                + (gate.knowsOfLoss() ? "; it has lost data, and casts no vote until then" : "")
                + (survey.silent().isEmpty() ? "" : ". Start " + silent)
                + ". If no disk holds that any more, accept the loss: fedcat node vouch "
                + config.member().name();
    }

    private Report report() {
        // Read first, or the view could be from before this node had caught up.
        boolean cleared = gate.isCleared();
        DiskState.View view = disk.view();
        return new Report(startId, view.term(), view.position(), disk.positionInUse(), view.voters(), cleared);
    }

    private void round() {
        if (gate.isCleared()) {
            return;
        }
        Map<Member, Report> answers = new HashMap<>();
        CompletableFuture<?>[] queries = Stream.of(last.voters(), disk.voters(), config.peers())
                .flatMap(List::stream)
                .distinct()
                .filter(node -> !node.name().equals(config.member().name()))
                .map(node -> Report.ask(peers, node).thenAccept(report -> answers.put(node, report)))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(queries).whenComplete((unused, someFailure) -> {
            peers.loop().schedule(this::round, PAUSE_MS, MILLISECONDS);
            finish(new Survey(config.member(), config.peers(), report(), answers));
        });
    }

    private void finish(Survey survey) {
        Survey previous = last;
        last = survey;
        if (survey.countsAfter(previous)) {
            gate.learn(survey.highestTerm(), survey.bestPosition());
        } else if (!gate.isOpen() && isOutsider()) {
            openIfNotCountedOn(survey);
        }
        if (!gate.isCleared() && !isOutsider() && System.nanoTime() - warnAtNanos > 0) {
            warnAtNanos = System.nanoTime() + 10 * QUIET_NANOS;
            LOG.warn("Waiting for {}", waitingFor());
        }
    }

    /**
     * Once a majority confirms that this node is not a voter, nothing rests on what it may have promised before. That
     * is how a dead voter can be replaced, though it will never answer (clause 8). A leader names a newcomer
     * only once the change is over, so the survey must also have seen enough logs to know of one that is under way.
     */
    private void openIfNotCountedOn(Survey survey) {
        confirmer.confirm(survey.voters()).thenAccept(confirmed -> {
            if (!confirmed.voters().contains(config.member().name()) && survey.heardMajorityOf(confirmed.voters())) {
                gate.learn(confirmed.committed().term(), confirmed.committed());
            }
        });
    }

    private static String names(List<Member> members) {
        return members.stream().map(Member::name).toList().toString();
    }
}
