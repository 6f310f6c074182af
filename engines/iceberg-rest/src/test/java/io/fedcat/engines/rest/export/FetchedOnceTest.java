package io.fedcat.engines.rest.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.stores.iceberg.io.LocalFileIO;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FetchedOnceTest {
    private final FetchedOnce io = new FetchedOnce(new LocalFileIO());

    @TempDir
    Path dir;

    @Test
    void itHoldsOnlyAFewFiles() throws IOException {
        for (int i = 0; i <= FetchedOnce.MOST_FILES; i++) {
            Path file = Files.write(dir.resolve("small" + i), new byte[] {1});
            assertThat(read(file)).containsExactly(1);
            Files.write(file, new byte[] {2});
            assertThat(read(file)).containsExactly(i < FetchedOnce.MOST_FILES ? 1 : 2);
        }
    }

    @Test
    void aLargeOrMissingFileIsLeftToTheStore() throws IOException {
        int bytes = 2 * FetchedOnce.MOST_BYTES;
        assertThat(read(Files.write(dir.resolve("large"), new byte[bytes]))).hasSize(bytes);
        assertThat(io.newInputFile(dir.resolve("missing").toString()).exists()).isFalse();
    }

    private byte[] read(Path file) throws IOException {
        try (InputStream in = io.newInputFile(file.toString()).newStream()) {
            return in.readAllBytes();
        }
    }
}
