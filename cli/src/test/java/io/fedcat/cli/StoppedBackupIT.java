package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppedBackupIT {
    @Test
    void itLeavesNoFile(@TempDir Path dir) throws IOException {
        Path backups = Files.createDirectory(dir.resolve("backups"));
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).start()) {
            cluster.nodes().forEach(LocalNode::kill);
            try (FedcatProcess create =
                    new FedcatProcess(cluster, "backup create --copy --timeout 10m " + backups.resolve("b"))) {
                await().atMost(Duration.ofMinutes(2))
                        .untilAsserted(() -> assertThat(backups).isNotEmptyDirectory());

                create.stop();
            }
        }

        assertThat(backups).isEmptyDirectory();
    }
}
