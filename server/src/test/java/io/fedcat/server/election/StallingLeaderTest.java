package io.fedcat.server.election;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.Position;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.gate.Witness;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Verb;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The test plays a leader, which wins each election again, and a follower that always doubts it. A look is ten seconds
 * of the loop's frozen clock, so that no real pause of this test makes one late.
 */
class StallingLeaderTest implements Network, Candidacy {
    private static final Member LEADER = Member.parse("a@localhost:1:2");
    private static final Member ALLY = Member.parse("b@localhost:3:4");
    private static final Member SELF = Member.parse("c@localhost:5:6");
    private static final int LOOK_S = 10;

    /** At the default election timeout. */
    private static final int LOOKS_PER_MINUTE = 6000;

    private static final int USUAL_PATIENCE = 6;

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
    private Witness witness;
    private DiskState disk;
    private int elections;

    @BeforeEach
    void follow(@TempDir Path directory) throws IOException {
        witness = Witness.at(directory.resolve("witness"));
        disk = new DiskState(List.of(LEADER, ALLY, SELF), new Gate(witness));
        int timeoutMs = 1000 * LOOK_S * Tolerance.LOOKS_PER_ELECTION_TIMEOUT;
        Map<String, Object> settings =
                Map.of("cluster", "test", "member", SELF, "data_dir", "unused", "election_timeout_ms", timeoutMs);
        loop.freezeTime();
        new Lookout(Json.read(Json.write(settings), NodeConfig.class), this, disk, this).start();
        calm(1);
    }

    @AfterEach
    void close() throws IOException {
        witness.close();
    }

    @Test
    void aStallThatComesBackEveryTwoMinutesCostsOneElectionAndIsForgottenInTheEnd() {
        for (int stalls = 0; stalls < 3; stalls++) {
            stall(12);
            calm(2);
        }
        assertThat(elections).isEqualTo(1);

        calm(15);
        stall(USUAL_PATIENCE);
        assertThat(elections).isEqualTo(2);
    }

    @Test
    void aRealFreezeDoesNotSlowTheNextElection() {
        stall(50);
        calm(1);
        elections = 0;

        stall(USUAL_PATIENCE);

        assertThat(elections).isEqualTo(1);
    }

    private void calm(int minutes) {
        for (int looks = 0; looks < minutes * LOOKS_PER_MINUTE; looks++) {
            stall(1);
        }
    }

    private void stall(int looks) {
        for (int look = 0; look < looks; look++) {
            loop.advanceTimeBy(LOOK_S, SECONDS);
            loop.runPendingTasks();
        }
        byte[] stance =
                new Stance(LEADER.name(), disk.term(), Stance.Mood.LEADS, Position.NONE).encode();
        unanswered.forEach(look -> look.complete(stance));
        unanswered.clear();
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, Verb verb, byte[] request, long timeoutMs) {
        if (peer.equals(ALLY)) {
            return CompletableFuture.completedFuture(
                    new Stance(peer.name(), disk.term(), Stance.Mood.DOUBTS, Position.NONE).encode());
        }
        CompletableFuture<byte[]> look = new CompletableFuture<>();
        unanswered.add(look);
        return look;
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
        return false;
    }

    @Override
    public boolean isReplaying(long lastIndex) {
        return false;
    }

    @Override
    public boolean isFit() {
        return true;
    }

    @Override
    public void stand(long term) {
        elections++;
        disk.termStored(term + 1);
    }
}
