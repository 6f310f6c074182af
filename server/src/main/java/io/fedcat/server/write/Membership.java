package io.fedcat.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.state.Leadership;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes the voters, on the leader, one at a time. */
public final class Membership {
    /** The library gives a new node up after one election timeout of silence, which a JVM that is starting often needs. */
    private static final long NEWCOMER_PATIENCE_S = 10;

    private static final long RETRY_PAUSE_MS = 200;

    private final ConfigFile configFile;
    private final RaftNode raft;
    private final Proposer proposer;
    private final Recovery recovery;
    private final LevelSupport levels;
    private final Function<Member, CompletableFuture<?>> welcome;

    /** The voters whose change has passed its last check, or is about to take it. */
    private final List<Member> underWay = new CopyOnWriteArrayList<>();

    /** @param welcome gives a new voter its proof that it is one, before the next change can remove those who know it */
    public Membership(
            ConfigFile configFile,
            RaftNode raft,
            Proposer proposer,
            Recovery recovery,
            LevelSupport levels,
            Function<Member, CompletableFuture<?>> welcome) {
        this.welcome = welcome;
        this.levels = levels;
        this.configFile = configFile;
        this.raft = raft;
        this.proposer = proposer;
        this.recovery = recovery;
    }

    /**
     * A leader never removes itself. Recovering voters would stop asking it while it still counted what they had
     * acknowledged. So it hands over, and the next leader removes it.
     *
     * @return whether it has handed over
     */
    CompletableFuture<Boolean> stepAsideFor(VoterChange change, Member self) {
        return self.name().equals(change.remove())
                ? raft.handOverLeadership().thenApply(unused -> raft.machine().leadership() == null)
                : CompletableFuture.completedFuture(false);
    }

    CompletableFuture<List<Member>> change(VoterChange change) {
        return change(change, System.nanoTime() + SECONDS.toNanos(NEWCOMER_PATIENCE_S));
    }

    private CompletableFuture<List<Member>> change(VoterChange change, long deadlineNanos) {
        Member newcomer = change.add();
        CompletableFuture<?> notTooOld =
                newcomer == null ? CompletableFuture.completedFuture(null) : supportsLevel(newcomer);
        return notTooOld.thenCompose(unused -> attempt(change)).thenCompose(voters -> {
            if (newcomer == null) {
                return CompletableFuture.completedFuture(voters);
            }
            if (voters.contains(newcomer)) {
                // The next change may rely on this voter, which stands for election only once its own log names it.
                return recovery.awaitClearedVoter(newcomer)
                        .thenCompose(unused -> welcome.apply(newcomer))
                        .thenApply(unused -> voters);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw ErrorCode.BAD_MEMBERSHIP.exception(
                        "expected the new voter to catch up; found that it does not answer. Start it first, with this cluster's id and peers.");
            }
            return CompletableFuture.completedFuture(change)
                    .thenComposeAsync(
                            same -> change(same, deadlineNanos),
                            CompletableFuture.delayedExecutor(RETRY_PAUSE_MS, MILLISECONDS));
        });
    }

    /** Gives the voters afterwards, which lack a newcomer that did not answer. */
    private CompletableFuture<List<Member>> attempt(VoterChange change) {
        Leadership leadership = raft.machine().leadership();
        if (leadership == null) {
            return CompletableFuture.failedFuture(Leadership.lost());
        }
        // The tick proves that this node still leads, also when there turns out to be nothing to change.
        return proposer.tick()
                .orTimeout(ReadBarrier.PATIENCE_NANOS, NANOSECONDS)
                .thenComposeAsync(
                        unused -> {
                            if (!leadership.equals(raft.machine().leadership())) {
                                throw Leadership.lost();
                            }
                            List<Member> before = leadership.voters();
                            List<Member> after = change.applyTo(before);
                            if (after.equals(before)) {
                                return confirm(leadership, change, before);
                            }
                            requireNoChangeSince(change.asOf(), before);
                            return replace(leadership, change.asOf(), before, after);
                        },
                        raft.onceTheDeadAreKnownTo(leadership));
    }

    /** Its sender will rely on the answer as on a change, so a request that was given up earlier must not undo this either. */
    private CompletableFuture<List<Member>> confirm(Leadership leadership, VoterChange change, List<Member> voters) {
        if (change.equals(VoterChange.NONE)) {
            return CompletableFuture.completedFuture(voters);
        }
        // A late copy has no earlier request left to shut out, and must not get in the way of later ones.
        CompletableFuture<?> earlierAreShutOut = raft.machine().votersSurelyChangedSince(change.asOf())
                ? CompletableFuture.completedFuture(null)
                : proposer.confirmVoters().orTimeout(ReadBarrier.PATIENCE_NANOS, NANOSECONDS);
        return earlierAreShutOut.thenApplyAsync(unused -> {
            if (underWay.stream().anyMatch(change::concerns)) {
                throw ErrorCode.UNAVAILABLE.exception(
                        "another change of that voter is under way. If it is an add, stopping that node ends it");
            }
            requireStill(leadership, voters);
            return voters;
        });
    }

    private void requireStill(Leadership leadership, List<Member> voters) {
        if (!leadership.equals(raft.machine().leadership())) {
            throw Leadership.lost();
        }
        if (!leadership.voters().equals(voters)) {
            throw ErrorCode.UNAVAILABLE.exception("the voters have changed meanwhile");
        }
    }

    /** A copy of a request may arrive long after it was repeated, and must not undo what has been done since. */
    private void requireNoChangeSince(long asOf, List<Member> voters) {
        if (asOf > 0 && raft.machine().votersChangedSince(asOf)) {
            throw ErrorCode.BAD_MEMBERSHIP.exception(
                    "expected no other change of the voters since this one was asked for; found that there may have been one. They are now %s. Ask again if you still want it.",
                    voters);
        }
    }

    /** Only its configuration can tell a node that was restored to the days when it was alone that it no longer is. */
    private void requireConfigured(List<Member> newVoters) {
        try {
            if (!configFile.readAgain().peers().containsAll(newVoters)) {
                throw ErrorCode.BAD_MEMBERSHIP.exception(
                        "expected %s among the peers in the only voter's %s; found it missing. Add it there first; %s.",
                        newVoters,
                        configFile.path(),
                        configFile.isPipe() ? "a pipe is read only at a restart" : "no restart is needed");
            }
        } catch (IOException e) {
            throw ErrorCode.BAD_MEMBERSHIP.exception(
                    "expected to read the leader's %s; found %s", configFile.path(), e);
        }
    }

    private CompletableFuture<List<Member>> replace(
            Leadership leadership, long asOf, List<Member> before, List<Member> after) {
        if (before.size() == 1) {
            requireConfigured(
                    after.stream().filter(voter -> !before.contains(voter)).toList());
        }
        // A new voter is not asked, because it is not added until it is cleared.
        return unableToVote(leadership, after.stream().filter(before::contains).toList())
                .thenComposeAsync(unable -> {
                    if (after.size() - unable.size() <= after.size() / 2) {
                        throw ErrorCode.BAD_MEMBERSHIP.exception(
                                "expected a majority of %s to be up and cleared, and to store entries; found that %s are not. Remove the dead voters first, and let the others catch up.",
                                after, unable.stream().map(Member::name).toList());
                    }
                    requireStill(leadership, before);
                    Member changed = differenceOf(before, after);
                    // Noted before the last check, so that a confirmation either fails that check or finds this note.
                    underWay.add(changed);
                    return CompletableFuture.completedFuture(changed)
                            .thenCompose(voter -> {
                                requireNoChangeSince(asOf, before);
                                return addOrRemove(voter, before, after);
                            })
                            .whenComplete((voters, failure) -> underWay.remove(changed));
                });
    }

    /** Those that are dead, are not cleared, or store nothing that this leader sends. */
    private CompletableFuture<List<Member>> unableToVote(Leadership leadership, List<Member> voters) {
        Map<Member, CompletableFuture<Boolean>> cleared = raft.liveVoters().stream()
                .filter(voters::contains)
                .collect(Collectors.toMap(voter -> voter, voter -> recovery.storesEntriesOf(leadership.term(), voter)));
        return CompletableFuture.allOf(cleared.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> voters.stream()
                        .filter(voter -> !cleared.containsKey(voter)
                                || !cleared.get(voter).join())
                        .toList());
    }

    /** The library notices that a newcomer has caught up only when it acknowledges an entry, so one follows a yes. */
    private CompletableFuture<Boolean> askNewcomerIfCleared(Member newcomer) {
        return recovery.isCleared(newcomer)
                .thenCombine(supportsLevel(newcomer).exceptionally(tooOld -> false), Boolean::logicalAnd)
                .thenApplyAsync(cleared -> {
                    if (cleared) {
                        proposer.tick();
                    }
                    return cleared;
                });
    }

    private CompletableFuture<Boolean> supportsLevel(Member newcomer) {
        return levels.confirmOfNewcomer(newcomer, raft.machine().catalog().level());
    }

    private static Member differenceOf(List<Member> before, List<Member> after) {
        return Stream.concat(before.stream(), after.stream())
                .filter(voter -> before.contains(voter) != after.contains(voter))
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<List<Member>> addOrRemove(Member changed, List<Member> before, List<Member> after) {
        if (changed.equals(raft.machine().leader())) {
            throw ErrorCode.UNAVAILABLE.exception("%s could not hand its leadership over", changed.name());
        }
        CompletableFuture<List<Member>> done = after.contains(changed)
                ? raft.addVoter(changed, () -> askNewcomerIfCleared(changed)).thenApply(added -> added ? after : before)
                : raft.removeVoter(changed).thenApply(unused -> after);
        // Readers wait for entries that hold commands, so one must follow the configuration entries promptly.
        return done.thenApply(voters -> {
            proposer.tick();
            return voters;
        });
    }
}
