package io.fedcat.stores.jdbc.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.disk.DiskFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TenantsPipeTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void whileOneThreadWaitsOnItNoOtherEntersThatTenantsDirectory(@TempDir Path tenants)
            throws IOException, SQLException, InterruptedException {
        // The launcher's thread waits for the JVM's.
        Path wait = Path.of("/proc/self/wchan");
        assumeTrue(Files.exists(wait) && Files.readString(wait).contains("futex"), "this kernel does not name waits");
        Path database = Files.createFile(
                Files.createDirectories(tenants.resolve("eve/rows/lane-0")).resolve("1.db"));
        SqliteFile.prepare(database, connection -> LaneOwner.record(connection, database));
        Path ofEve = Files.writeString(tenants.resolve("eve/file"), "e");
        Path ofAna =
                Files.writeString(Files.createDirectory(tenants.resolve("ana")).resolve("file"), "a");
        Path pipe = Path.of(database + "-journal");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Disk.followNoLinksBelow(tenants);

        FutureTask<SqliteFile> opening = new FutureTask<>(() -> SqliteFile.open(database));
        new Thread(opening).start();
        try {
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThatThrownBy(() -> firstByteOf(ofEve)).hasMessageContaining("found a pipe"));
            assertThatThrownBy(() -> SqliteFile.open(database)).hasMessageContaining("found a pipe");
            assertThat(firstByteOf(ofAna)).isEqualTo('a');
        } finally {
            try (RandomAccessFile unused = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.delete(pipe);
                await().atMost(PATIENCE).until(opening::isDone);
            }
        }
        assertThat(firstByteOf(ofEve)).isEqualTo('e');
    }

    private static char firstByteOf(Path file) throws IOException {
        try (InputStream in = DiskFiles.newInputStream(file)) {
            return (char) in.read();
        }
    }
}
