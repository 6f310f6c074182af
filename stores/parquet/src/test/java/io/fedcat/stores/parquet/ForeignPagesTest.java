package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.schema.ScalarType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark wrote the file, with Iceberg's defaults. It has two rows, whose ports are Santos and Durban. */
class ForeignPagesTest {
    private static final FileField ID = new FileField(1, "id", ScalarType.parse("long"));
    private static final FileField PORT = new FileField(2, "port", ScalarType.parse("string"));

    @TempDir
    Path dir;

    @Test
    void aPageThatFailsItsCrcIsRefusedOnEveryPath() throws IOException {
        byte[] bytes = sound();
        int at = new String(bytes, ISO_8859_1).indexOf("Santos");
        bytes[at] = 'C';
        InputFile damaged = save(bytes);
        Path copy = dir.resolve("copy.parquet");

        assertThatThrownBy(() -> CheckedFile.check(damaged, List.of(PORT)))
                .isInstanceOf(MissingDataException.class)
                .hasMessageContaining("damaged");
        assertThatThrownBy(() -> LocalCopies.copy(damaged, List.of(PORT), copy)).hasMessageContaining("damaged");
        assertThat(LocalCopies.isSound(Path.of(damaged.location()), bytes.length, List.of(PORT)))
                .isFalse();
        try (CheckedFile file = CheckedFile.open(damaged)) {
            assertThatThrownBy(() -> file.read(at, new byte[1], 0, 1)).hasMessageContaining("damaged");
        }
        CheckedFile.check(damaged, List.of(ID));
    }

    @Test
    void anyStretchOfASoundFileReadsAsItIs() throws IOException {
        byte[] bytes = sound();

        try (CheckedFile file = CheckedFile.open(save(bytes))) {
            for (int from = bytes.length - 1; from >= 0; from--) {
                for (int most : List.of(1, 30, bytes.length)) {
                    byte[] read = new byte[Math.min(most, bytes.length - from)];
                    file.read(from, read, 0, read.length);
                    assertThat(read).isEqualTo(Arrays.copyOfRange(bytes, from, from + read.length));
                }
            }
        }
    }

    private InputFile save(byte[] bytes) throws IOException {
        return org.apache.iceberg.Files.localInput(
                Files.write(dir.resolve("theirs.parquet"), bytes).toFile());
    }

    private static byte[] sound() throws IOException {
        try (InputStream text =
                requireNonNull(ForeignPagesTest.class.getResourceAsStream("/written-by-iceberg.parquet.base64"))) {
            return Base64.getMimeDecoder().decode(text.readAllBytes());
        }
    }
}
