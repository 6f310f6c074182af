package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a voter that runs for a moment every second and a half. */
class StarvedVoterTest implements Network {
    private static final Member STARVED = Member.parse("a@127.0.0.1:1:2");
    private static final Member SELF = Member.parse("b@127.0.0.1:3:4");
    private static final List<Member> VOTERS = List.of(STARVED, SELF);
    private static final long PAUSE_MS = 1500;
    private static final int PLENTY_OF_QUERIES = 400;

    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private long pausedForMs = PAUSE_MS;
    private int queries;

    @Test
    void aRebootedVoterOpensThoughAnotherPausesAfterEachAnswer(@TempDir Path dir) throws IOException {
        RejoinGate gate = new RejoinGate(Witness.at(dir.resolve("witness"), SELF), GenerationStore.in(dir));
        DiskState disk = new DiskState(VOTERS, gate);
        gate.start(disk.term(), disk.position(), false);
        NodeConfig config = Json.read(
                Json.write(Map.of("cluster", "test", "member", SELF, "data_dir", "unused")), NodeConfig.class);
        ReadIndexProtocol readIndex = new ReadIndexProtocol(SELF, this, gate, disk, new ReplicatedCatalog(SELF));
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        var unused = loop.scheduleWithFixedDelay(
                () -> {
                    if (gate.isOpen() || queries > PLENTY_OF_QUERIES) {
                        opened.complete(gate.isOpen());
                    }
                },
                0,
                1,
                SECONDS);

        try {
            new Recovery(config, this, gate, disk, readIndex).start();

            assertThat(opened).succeedsWithin(90, SECONDS).isEqualTo(true);
        } finally {
            loop.shutdownNow();
        }
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] query, long timeoutMs) {
        queries++;
        if (timeoutMs < pausedForMs) {
            pausedForMs -= timeoutMs;
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("it has gone silent"));
        }
        pausedForMs = PAUSE_MS;
        Generations recorded = Generations.of(SELF, DiskReport.announcedIn(query));
        return CompletableFuture.completedFuture(
                new DiskReport(1, 0, Position.NONE, Position.NONE, VoterSet.of(VOTERS), true, recorded, true).encode());
    }

    @Override
    public ScheduledExecutorService loop() {
        return loop;
    }
}
