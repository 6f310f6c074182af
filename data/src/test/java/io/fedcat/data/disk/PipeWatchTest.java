package io.fedcat.data.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeWatchTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void whileOneThreadWaitsOnAPipeNoOtherEntersThatInbox(@TempDir Path inboxes) throws Exception {
        // The launcher's thread waits for the JVM's.
        Path wait = Path.of("/proc/self/wchan");
        assumeTrue(Files.exists(wait) && Files.readString(wait).contains("futex"), "this kernel does not name waits");
        Path ofEve =
                Files.writeString(Files.createDirectory(inboxes.resolve("eve")).resolve("file"), "e");
        Path ofAna =
                Files.writeString(Files.createDirectory(inboxes.resolve("ana")).resolve("file"), "a");
        Path pipe = ofEve.resolveSibling("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Disk.shareWithTenantsBelow(inboxes);

        FutureTask<Boolean> opening = new FutureTask<>(() -> {
            try (PipeWatch unused = PipeWatch.over(pipe)) {
                Files.newInputStream(pipe).close();
                return true;
            }
        });
        new Thread(opening).start();
        try {
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThatThrownBy(() -> firstByteOf(ofEve)).hasMessageContaining("found a pipe"));
            assertThat(firstByteOf(ofAna)).isEqualTo('a');
        } finally {
            try (RandomAccessFile unused = new RandomAccessFile(pipe.toFile(), "rw")) {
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
