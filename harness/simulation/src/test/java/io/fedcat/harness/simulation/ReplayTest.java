package io.fedcat.harness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.Jvm;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private static final long REPLAYED = 6;

    /** There each seed comes after others than here, and the JDK orders its sets in another way. */
    @Test
    void seedsReplayExactlyInAnotherJvm() throws IOException {
        Process other = new ProcessBuilder(Jvm.command(
                        List.of("-XX:TieredStopAtLevel=1"),
                        SimulateCommand.class,
                        "--keep-going",
                        "--seeds=" + REPLAYED))
                .redirectErrorStream(true)
                .start();
        String printed = new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        for (long seed = REPLAYED; seed >= 1; seed--) {
            assertThat(printed)
                    .contains("seed %s, hash %016x:"
                            .formatted(seed, Simulator.play(seed).hash()));
        }
    }
}
