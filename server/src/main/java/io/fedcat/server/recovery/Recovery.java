package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Generations;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries the other voters in rounds, and tells the gate what they hold, until it is cleared. Runs on the peer loop. */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long PAUSE_MS = 25;

    /** How long a round that only needs a majority waits for the remaining voters, which may be frozen or cut off. */
    private static final long STRAGGLERS_MS = 50;

    private static final long FOR_THE_STARVED_MS = 5000;

    /** Any ordinary start waits this long, so it is not worth a warning. */
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** How long a change of the voters waits for a voter to store its first entry from a new leader. */
    private static final long LAG_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final long startId = new SecureRandom().nextLong();
    private final NodeConfig config;
    private final Network peers;
    private final RejoinGate gate;
    private final DiskState disk;
    private final ReadIndexProtocol readIndex;

    private volatile RecoveryRound last;

    /** Those whom the next round asks besides. */
    private final Set<Member> callers = ConcurrentHashMap.newKeySet();

    /** The generation that this process has chosen for a new witness, and sends with its queries; 0 if none. */
    private long announced;

    private long warnAtNanos = System.nanoTime() + QUIET_NANOS;

    public Recovery(NodeConfig config, Network peers, RejoinGate gate, DiskState disk, ReadIndexProtocol readIndex) {
        this.config = config;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.readIndex = readIndex;
        this.last = new RecoveryRound(config.member(), config.peers(), report(), Map.of());
    }

    public void start() {
        peers.loop().execute(this::round);
    }

    /** Answers another node's query, once the generation that it announces is on this node's disk. */
    public CompletableFuture<byte[]> answer(Member asker, byte[] query) {
        return gate.generations()
                .recordAnnounced(asker, DiskReport.announcedIn(query))
                .thenApply(unused -> report().encode());
    }

    /**
     * Notes the sender of a Raft message. It may be a voter that joined while this node was down, and the only one that is left to
     * confirm its witness. Like a configured peer's, its answer counts only if the best log names it.
     */
    public void heardFrom(Member node) {
        if (!gate.isOpen()) {
            callers.add(node);
        }
    }

    /** Whether a node says that it is cleared. One that does not answer is not. */
    public CompletableFuture<Boolean> isCleared(Member node) {
        return node.equals(config.member())
                ? CompletableFuture.completedFuture(gate.isCleared())
                : DiskReport.ask(peers, node).handle((report, failure) -> failure == null && report.cleared());
    }

    /**
     * Whether a voter is cleared, and stores the entries of this term's leader. One from another history answers heartbeats
     * but stores nothing. One that only lags is given a little time.
     */
    public CompletableFuture<Boolean> storesEntriesOf(long term, Member voter) {
        return voter.equals(config.member())
                ? isCleared(voter)
                : storesEntriesOf(term, voter, System.nanoTime() + LAG_NANOS);
    }

    private CompletableFuture<Boolean> storesEntriesOf(long term, Member voter, long deadlineNanos) {
        return DiskReport.ask(peers, voter)
                .thenCompose(report -> {
                    boolean stores = report.cleared() && report.stored().term() >= term;
                    return stores || !report.cleared() || System.nanoTime() - deadlineNanos > 0
                            ? CompletableFuture.completedFuture(stores)
                            : CompletableFuture.completedFuture(voter)
                                    .thenComposeAsync(
                                            same -> storesEntriesOf(term, same, deadlineNanos),
                                            CompletableFuture.delayedExecutor(PAUSE_MS, MILLISECONDS, peers.loop()));
                })
                .exceptionally(silent -> false);
    }

    /** Completes once another node is cleared and its log names it as a voter. Fails if it stops answering. */
    public CompletableFuture<Void> awaitClearedVoter(Member voter) {
        if (voter.equals(config.member())) {
            return CompletableFuture.completedFuture(null);
        }
        return DiskReport.ask(peers, voter)
                .thenComposeAsync(
                        report -> report.cleared() && report.voters().contains(voter)
                                ? CompletableFuture.completedFuture(null)
                                : awaitClearedVoter(voter),
                        CompletableFuture.delayedExecutor(PAUSE_MS, MILLISECONDS, peers.loop()));
    }

    /** Opens the gate on what the nodes that can be reached hold, and returns the voters according to them. */
    public CompletableFuture<List<Member>> vouch() {
        return CompletableFuture.supplyAsync(() -> last, peers.loop()).thenCompose(this::vouchFor);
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
        RecoveryRound survey = last;
        if (survey.voters().isEmpty()) {
            return "an answer from any of " + names(config.peers())
                    + ", since this disk is empty. A new cluster must be founded first: fedcat cluster found";
        }
        String silent = names(survey.silent());
        if (!gate.isOpen() && mayResume()) {
            return "answers from a majority of the voters, to confirm that its witness is current; " + silent
                    + " have not answered. Start them. If they are gone for good and nothing saved is only on them:"
                    + " fedcat node vouch " + config.member().name();
        }
        if (!gate.isOpen()) {
            return "answers from all the other voters, since "
                    + (isWitnessOutdated() ? "it has run on another host after this one, and " : "")
                    + "it cannot tell whether its disk is up to date; " + silent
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

    private CompletableFuture<List<Member>> vouchFor(RecoveryRound survey) {
        if (gate.isCleared()) {
            return CompletableFuture.completedFuture(disk.voters());
        }
        if (survey.voters().isEmpty()) {
            throw ErrorCode.BAD_MEMBERSHIP.exception(
                    "expected this node, or one that it can reach, to hold the catalog; found only empty disks");
        }
        // Vouching does not wait for the others to record the generation. They learn it from this node's Raft messages.
        if (!gate.isOpen() && announced == 0) {
            announceGeneration(survey);
        }
        long generation = announced;
        return gate.generations()
                .record(survey.generations().merge(own(generation)))
                .thenApply(unused -> {
                    gate.vouch(generation, survey.highestTerm(), survey.bestPosition());
                    return survey.voters();
                });
    }

    private DiskReport report() {
        // Read first, or the view could be from before this node had caught up.
        boolean cleared = gate.isCleared();
        boolean keptUp = gate.hasKeptUp();
        DiskState.View view = disk.view();
        return new DiskReport(
                startId,
                view.term(),
                view.position(),
                disk.positionInUse(),
                view.voterSet(),
                cleared,
                gate.generations().stored(),
                keptUp);
    }

    private void round() {
        if (gate.isCleared()) {
            return;
        }
        Map<Member, DiskReport> answers = new HashMap<>();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        List<Member> heard = mayResume() ? List.copyOf(callers) : List.of();
        callers.clear();
        CompletableFuture<?>[] queries = Stream.of(last.voters(), disk.voters(), config.peers(), heard)
                .flatMap(List::stream)
                .distinct()
                .filter(node -> !node.name().equals(config.member().name()))
                .map(node -> DiskReport.ask(peers, node, announced, timeoutMsFor(node))
                        .thenAccept(report -> {
                            answers.put(node, report);
                            endSoonIfEnough(survey(answers), ended);
                        }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(queries).whenComplete((unused, someFailure) -> ended.complete(null));
        ended.thenRun(() -> {
            peers.loop().schedule(this::round, PAUSE_MS, MILLISECONDS);
            finish(survey(answers));
        });
    }

    /**
     * Without a witness it needs every voter's answer in several rounds in a row, which a starved one seldom gives in time. So once all
     * have answered, it waits longer for them. The last round lacks no voter meanwhile, so {@link #vouch} overlooks none.
     */
    private long timeoutMsFor(Member node) {
        return !gate.isOpen()
                        && !mayResume()
                        && last.silent().isEmpty()
                        && last.voters().contains(node)
                ? FOR_THE_STARVED_MS
                : DiskReport.TIMEOUT_MS;
    }

    private RecoveryRound survey(Map<Member, DiskReport> answers) {
        return new RecoveryRound(config.member(), config.peers(), report(), answers);
    }

    private void endSoonIfEnough(RecoveryRound soFar, CompletableFuture<Void> ended) {
        if (!gate.isOpen() && mayResume() && soFar.hasQuorumAfter(soFar)) {
            peers.loop().schedule(() -> ended.complete(null), STRAGGLERS_MS, MILLISECONDS);
        }
    }

    private void finish(RecoveryRound survey) {
        RecoveryRound previous = last;
        last = survey;
        // A disk that has gone back must hold the generations again before it counts as good. A later round finds them
        // stored.
        boolean recorded = gate.generations()
                .record(survey.generations().merge(own(gate.generation())))
                .isDone();
        if (recorded && !gate.isOpen()) {
            tryToOpen(survey, previous);
        }
        if (survey.countsAfter(previous)) {
            survey.completeLog().ifPresent(gate::boundLossBy);
            gate.learn(survey.bestPosition());
        }
        if (!gate.isCleared() && !isOutsider() && System.nanoTime() - warnAtNanos > 0) {
            warnAtNanos = System.nanoTime() + 10 * QUIET_NANOS;
            LOG.warn("Waiting for {}", waitingFor());
        }
    }

    private void tryToOpen(RecoveryRound survey, RecoveryRound previous) {
        if (latestGeneration() > announced) {
            // An earlier process announced a higher generation, and ended before it opened.
            announced = 0;
        }
        boolean counted = survey.countsAfter(previous);
        // A voter that believes itself alone is its own majority, so after a loss of data it must hear from its peers.
        boolean aloneAfterLoss = survey.voters().equals(List.of(config.member())) && gate.knowsOfLoss();
        if (mayResume() && (counted || (survey.hasQuorumAfter(previous) && !aloneAfterLoss))) {
            gate.resume();
        } else if (counted && announced == 0) {
            announceGeneration(survey);
        } else if (counted && previous.allRecorded(announced) && survey.allRecorded(announced)) {
            gate.open(announced, survey.highestTerm(), survey.bestPosition());
        } else if (!counted && !mayResume() && isOutsider()) {
            openIfNotCountedOn(survey);
        }
    }

    /**
     * Once a majority confirms that this node is not a voter, nothing rests on what it may have promised before. That
     * is how a dead voter can be replaced, though it will never answer (clause 8). A leader names a newcomer
     * only once the change is over, so the survey must also have seen enough logs to know of one that is under way.
     */
    private void openIfNotCountedOn(RecoveryRound survey) {
        readIndex.confirm(survey.voters()).thenAccept(confirmed -> {
            if (gate.isOpen()
                    || confirmed.voters().contains(config.member().toString())
                    || !survey.heardMajorityOf(confirmed.voters())) {
                return;
            }
            if (announced == 0) {
                announceGeneration(survey);
            } else if (survey.allRecorded(announced)) {
                gate.open(announced, confirmed.committed().term(), confirmed.committed());
            }
        });
    }

    /**
     * Chooses a generation above all that this member has had. An outsider's generation, or one that an operator vouched for,
     * may be known only to nodes that are silent now. Starting above the log's length keeps the order even then.
     */
    private void announceGeneration(RecoveryRound survey) {
        announced = Math.max(latestGeneration(), survey.bestPosition().index()) + 1;
        gate.generations().record(own(announced));
    }

    /** Whether this node has a witness, and has heard of no later one. */
    private boolean mayResume() {
        return gate.generation() > 0 && !isWitnessOutdated();
    }

    private boolean isWitnessOutdated() {
        return gate.generation() > 0 && latestGeneration() > gate.generation();
    }

    private long latestGeneration() {
        Generations known = gate.generations().stored().merge(last.generations());
        return Math.max(gate.generation(), known.get(config.member()));
    }

    private Generations own(long generation) {
        return Generations.of(config.member(), generation);
    }

    private static String names(List<Member> members) {
        return members.stream().map(Member::name).toList().toString();
    }
}
