package io.fedcat.stores.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckedFileTest {
    @Test
    void aLongPartThatAnEarlierReleaseWroteIsReadInPiecesAndVouchesForAllOfThem(@TempDir Path directory)
            throws IOException {
        byte[] column = new byte[2 * Checksums.MAX_PART_BYTES + 1000];
        new Random(1).nextBytes(column);
        byte[] tail = Checksums.tail(
                List.of(new Checksums.Part(1, 0, column.length, Checksums.of(column, column.length))), new byte[8]);
        Path path = directory.resolve("old" + Checksums.suffixFor(tail));
        Files.write(Files.write(path, column), tail, StandardOpenOption.APPEND);

        assertThat(Arrays.mismatch(read(path, column.length), column)).isEqualTo(-1);

        column[column.length - 1] ^= 1;
        Files.write(Files.write(path, column), tail, StandardOpenOption.APPEND);
        assertThatThrownBy(() -> read(path, 1)).hasMessageContaining("damaged");
    }

    private static byte[] read(Path path, int count) {
        try (CheckedFile file = CheckedFile.open(org.apache.iceberg.Files.localInput(path.toFile()))) {
            byte[] bytes = new byte[count];
            file.read(0, bytes, 0, count);
            return bytes;
        }
    }
}
