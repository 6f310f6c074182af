package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.barrier.Confirmer;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.Position;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.gate.Witness;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Verb;
import io.fedcat.server.state.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a starved voter, which answers only those who would wait a second and a half. */
class SlowVoterTest implements Network {
    private static final Member SLOW = Member.parse("a@localhost:1:2");
    private static final Member SELF = Member.parse("b@localhost:3:4");
    private static final List<Member> VOTERS = List.of(SLOW, SELF);
    private static final long NEEDS_MS = 1500;

    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();

    @Test
    void aRebootedVoterComesToWaitLongEnoughForIt(@TempDir Path directory) throws IOException {
        try (Witness witness = Witness.at(directory.resolve("witness"))) {
            Gate gate = new Gate(witness);
            DiskState disk = new DiskState(VOTERS, gate);
            NodeConfig config = Json.read(
                    Json.write(Map.of("cluster", "test", "member", SELF, "data_dir", "unused")), NodeConfig.class);
            Confirmer confirmer = new Confirmer(SELF, this, gate, disk, new Machine(SELF, System::nanoTime));
            CompletableFuture<Void> opened = new CompletableFuture<>();
            loop.scheduleWithFixedDelay(
                    () -> {
                        if (gate.isOpen()) {
                            opened.complete(null);
                        }
                    },
                    0,
                    10,
                    MILLISECONDS);

            new Recovery(config, this, gate, disk, confirmer).start();

            assertThat(opened).succeedsWithin(30, SECONDS);
        } finally {
            loop.shutdownNow();
        }
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, Verb verb, byte[] request, long timeoutMs) {
        if (timeoutMs >= NEEDS_MS) {
            return CompletableFuture.completedFuture(
                    new Report(1, 0, Position.NONE, Position.NONE, VOTERS, false).encode());
        }
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        loop.schedule(
                () -> reply.completeExceptionally(ErrorCode.UNAVAILABLE.exception("it has gone silent")),
                timeoutMs,
                MILLISECONDS);
        return reply;
    }

    @Override
    public ScheduledExecutorService loop() {
        return loop;
    }
}
