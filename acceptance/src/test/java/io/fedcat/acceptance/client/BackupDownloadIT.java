package io.fedcat.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.catalog.Backup;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.request.Commit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BackupDownloadIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aBackupReplacesAFileFromAnyNodeThatIsUpAndAFullDiskIsNamed(@TempDir Path directory) throws IOException {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        long version = client.submit(Commit.of("ana", Events.definition(Events.NAME, 1)))
                .join()
                .orThrow()
                .version();
        Path file = Files.write(directory.resolve("backup"), new byte[1 << 20]);

        for (int down = 0; down < 3; down++) {
            cluster.node(down).kill();
            client.cluster().backup(file).join();
            try (InputStream in = Files.newInputStream(file)) {
                assertThat(Backup.check(in).label().version()).isEqualTo(version);
                assertThat(in).isEmpty();
            }
            cluster.start();
        }

        Path full = Path.of("/dev/full");
        if (Files.exists(full)) {
            assertThatThrownBy(() -> client.cluster().backup(full).join())
                    .hasCauseInstanceOf(UncheckedIOException.class);
        }
    }
}
