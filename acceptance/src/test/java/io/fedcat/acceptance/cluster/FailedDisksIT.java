package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.FILES;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Fold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 9.5: a bad disk stops its node or is repaired, and never leads to a wrong answer. */
class FailedDisksIT {
    /** In blocks of 512 bytes. It leaves room for the native libraries that a node unpacks. */
    private static final int FILE_SIZE_LIMIT = 24 * 2048;

    enum Damage {
        /** Each file has a wrong bit here and there. */
        FLIPPED_BITS,
        /** Each file has lost its second half. */
        TRUNCATED;

        byte[] applyTo(byte[] bytes) {
            if (this == TRUNCATED) {
                return Arrays.copyOf(bytes, bytes.length / 2);
            }
            for (int at = Math.min(bytes.length / 2, 500); at < bytes.length; at += 1000) {
                bytes[at] ^= 1;
            }
            return bytes;
        }
    }

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aNodeWhoseWritesFailStopsWhileTheOthersCarryOn() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        LocalNode node = cluster.node(0);
        node.kill();
        node.runUnder(List.of("sh", "-c", "ulimit -f " + FILE_SIZE_LIMIT + "; exec \"$@\"", "sh"), Map.of());
        testbed.mayStop(node);
        node.start();
        traffic.awaitProgress(node);

        // It is refused, but only after it has gone through the log.
        Change megabyte = new Fold(Events.NAME, FILES, 0, 0, null, Collections.nCopies(1024, "m".repeat(1024)), 1, "m");
        eventually("its log passes the limit and it stops").until(() -> {
            traffic.events().commit(megabyte);
            return node.exitCode().isPresent();
        });

        assertThat(node.exitCode().orElseThrow()).isNotZero();
        traffic.awaitProgress();
        node.runUnder(List.of(), Map.of());
        node.start();
        traffic.awaitProgress(cluster.nodes());
        traffic.finish();
    }

    /** It damages each entry of the data directory in turn, so it need not know what they are. */
    @ParameterizedTest
    @EnumSource
    void aNodeWithDamagedFilesStopsOrRepairsItself(Damage damage) throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).snapshotEvery(200));
        Traffic traffic = testbed.traffic(cluster);
        LocalNode node = cluster.node(0);
        testbed.mayStop(node);
        eventually("it depends on a snapshot")
                .until(() -> node.status()
                        .filter(status -> status.firstLogIndex() > 1)
                        .isPresent());

        for (Path part : partsOf(node.dataDir())) {
            node.kill();
            for (Path file : filesIn(part)) {
                Files.write(file, damage.applyTo(Files.readAllBytes(file)));
            }
            node.start();
            eventually("it stops or serves, with " + part.getFileName() + " damaged")
                    .until(() -> node.exitCode().isPresent() || node.isServing());
            if (node.exitCode().isPresent()) {
                assertThat(node.exitCode()).as("with %s damaged", part).hasValue(70);
                node.wipe();
                node.start();
            }
            traffic.awaitProgress(cluster.nodes());
        }
        traffic.finish();
    }

    private static List<Path> partsOf(Path dataDir) throws IOException {
        try (Stream<Path> entries = Files.list(dataDir)) {
            return entries.filter(entry -> entry.toFile().length() > 0).sorted().toList();
        }
    }

    private static List<Path> filesIn(Path part) throws IOException {
        try (Stream<Path> tree = Files.walk(part)) {
            return tree.filter(Files::isRegularFile).toList();
        }
    }
}
