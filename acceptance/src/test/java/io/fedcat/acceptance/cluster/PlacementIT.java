package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.acceptance.support.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node finds its loops by their names, which a new version of a library could change. */
@EnabledOnOs(OS.LINUX)
class PlacementIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void theLoopsGetShortTimeSlices() {
        String[] kernel = System.getProperty("os.version").split("\\D", 3);
        assumeTrue(100 * Integer.parseInt(kernel[0]) + Integer.parseInt(kernel[1]) >= 612);
        assumeTrue(Files.exists(Path.of("/proc/self/sched")));
        // Only a follower is sure to have started the inbox's thread.
        long pid = testbed.cluster(builder -> builder.nodes(3).eventLoops(2))
                .followers()
                .get(0)
                .pid();

        eventually("the peer loop, both event loops, the inbox and the apply thread have them")
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(slicesOf(pid))
                        .filteredOn(nanos -> nanos <= 400_000)
                        .containsExactlyInAnyOrder(100_000L, 400_000L, 400_000L, 400_000L, 400_000L));
    }

    private static List<Long> slicesOf(long pid) throws IOException {
        List<Long> slices = new ArrayList<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads.toList()) {
                Files.readAllLines(thread.resolve("sched")).stream()
                        .filter(line -> line.startsWith("se.slice"))
                        .forEach(line -> slices.add(Long.parseLong(line.replaceAll("\\D", ""))));
            }
        }
        return slices;
    }
}
