package io.fedcat.server.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Position;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the other voters and the Raft library, on a loop whose clock stands still until it is moved. */
class LeaderFailureDetectorTest implements Network, Candidacy {
    private static final Member DEAD = Member.parse("a@localhost:1:2");
    private static final Member ALLY = Member.parse("b@localhost:3:4");
    private static final Member SELF = Member.parse("c@localhost:5:6");
    private static final long TERM = 2;
    private static final long LOOK_MS = 10;

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private boolean leaderAnswers;
    private boolean leaderSends;
    private long messages;
    private boolean stood;

    /** Completes when a leader that pauses now and then runs again. */
    private @Nullable CompletableFuture<byte[]> resumed;

    /** For real pauses of this process, which the stopped clock cannot hide. */
    private long longestAllowanceMs;

    @Test
    void aLeaderThatDiesBeforeItsFirstLookIsNotWaitedFor(@TempDir Path directory) throws IOException {
        assertThat(msUntilItStands(directory)).isLessThanOrEqualTo(3 * LOOK_MS);
    }

    @Test
    void aLeaderThatAnswersLooksButSendsNothingGetsOneElectionTimeout(@TempDir Path directory) throws IOException {
        leaderAnswers = true;

        long waitedMs = msUntilItStands(directory);

        long timeoutMs = LOOK_MS * SuspicionTimeout.LOOKS_PER_ELECTION_TIMEOUT;
        assertThat(waitedMs).isBetween(timeoutMs, timeoutMs + 3 * LOOK_MS + longestAllowanceMs);
    }

    @Test
    void onlyTheFirstOfALeadersRegularPausesBringsAnElection(@TempDir Path directory) throws IOException {
        leaderAnswers = true;
        leaderSends = true;
        assertThat(whileDetecting(
                        directory,
                        () -> IntStream.range(0, 20)
                                .filter(pause -> standsInPauseOf(25))
                                .count()))
                .isLessThanOrEqualTo(1);
    }

    /** The pause follows a minute without any. */
    private boolean standsInPauseOf(int looks) {
        IntStream.range(0, 6000).forEach(unused -> look());
        stood = false;
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        resumed = answer;
        IntStream.range(0, looks).forEach(unused -> look());
        resumed = null;
        answer.complete(new LeaderProbeReply(DEAD.name(), TERM, LeaderProbeReply.Mood.LEADS, Position.NONE).encode());
        return stood;
    }

    private long msUntilItStands(Path directory) throws IOException {
        return whileDetecting(directory, () -> {
            long ms = 0;
            for (; !stood && ms < 60_000; ms += LOOK_MS) {
                look();
            }
            return ms;
        });
    }

    private void look() {
        loop.advanceTimeBy(LOOK_MS, MILLISECONDS);
        loop.runPendingTasks();
    }

    private long whileDetecting(Path directory, LongSupplier play) throws IOException {
        try (Witness witness = Witness.at(directory.resolve("witness"), Member.parse("a@host:1:2"))) {
            DiskState disk =
                    new DiskState(List.of(DEAD, ALLY, SELF), new RejoinGate(witness, GenerationStore.in(directory)));
            disk.termStored(TERM);
            NodeConfig config = Json.read(
                    Json.write(Map.of("cluster", "test", "member", SELF, "data_dir", "unused")), NodeConfig.class);
            loop.freezeTime();
            new LeaderFailureDetector(config, this, disk, this).start();

            return play.getAsLong();
        }
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
        if (peer.equals(DEAD) && resumed != null) {
            return resumed;
        }
        if (peer.equals(DEAD) && leaderAnswers) {
            return CompletableFuture.completedFuture(
                    new LeaderProbeReply(peer.name(), TERM, LeaderProbeReply.Mood.LEADS, Position.NONE).encode());
        }
        return peer.equals(DEAD)
                ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("it closed the connection"))
                : CompletableFuture.completedFuture(
                        new LeaderProbeReply(peer.name(), TERM, LeaderProbeReply.Mood.DOUBTS, Position.NONE).encode());
    }

    @Override
    public ScheduledExecutorService loop() {
        return loop.eventLoop();
    }

    @Override
    public NodeStatus.Role role() {
        return NodeStatus.Role.FOLLOWER;
    }

    @Override
    public boolean isLedBy(Member voter, long term) {
        return voter.equals(DEAD);
    }

    @Override
    public boolean isReplaying(long lastIndex) {
        return false;
    }

    @Override
    public long messagesFromLeaders() {
        return leaderSends ? ++messages : 0;
    }

    @Override
    public void advise(boolean trustsLeader, long allowForPausesMs) {
        longestAllowanceMs = Math.max(longestAllowanceMs, allowForPausesMs);
    }

    @Override
    public boolean isFit() {
        return true;
    }

    @Override
    public void stand(long term) {
        stood = true;
    }
}
