package io.fedcat.stores.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataJsonTest {
    /** Reads a metadata file, and prints why it was refused. */
    public static void main(String[] arguments) {
        try {
            StoredSnapshot.readMetadata(new LocalFileIO(), arguments[0]);
        } catch (StoreException refused) {
            System.out.println(refused.getMessage());
        }
    }

    /** The smaller file's text fits in memory, and only its tree does not. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 3_000_000})
    void aSmallFileThatWouldFillTheHeapIsRefused(int objects, @TempDir Path dir) throws IOException {
        Path file = dir.resolve("v1.gz.metadata.json");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(("{\"x\":[" + "{},".repeat(objects) + "{}]}").getBytes(UTF_8));
        }

        try (ChildProcess reader = new ChildProcess(
                List.of("env", "JDK_JAVA_OPTIONS=-Xmx64m"), dir, MetadataJsonTest.class, file.toString())) {
            assertThat(reader.readLine()).contains("a larger heap");
        }
    }
}
