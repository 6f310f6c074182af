package io.fedcat.stores.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.stores.contract.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KilledReaderTest {
    /** Makes a copy, prints its path, and waits to be killed. */
    public static void main(String[] arguments) throws IOException {
        System.out.println(
                Files.writeString(TemporaryDirectories.create("copies").resolve("rows"), "secret"));
        System.in.read();
    }

    @Test
    void theNextProcessDeletesTheCopiesOfAKilledOneAndNoOthers(@TempDir Path temporary) throws IOException {
        try (ChildProcess living = new ChildProcess(temporary, KilledReaderTest.class)) {
            Path kept = Path.of(living.readLine());
            Path left;
            try (ChildProcess killed = new ChildProcess(temporary, KilledReaderTest.class)) {
                left = Path.of(killed.readLine());
            }
            assertThat(left).exists();

            try (ChildProcess next = new ChildProcess(temporary, KilledReaderTest.class)) {
                assertThat(Path.of(next.readLine())).exists();
            }
            assertThat(left.getParent()).doesNotExist();
            assertThat(kept).exists();
        }
    }
}
