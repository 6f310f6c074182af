package io.fedcat.stores.iceberg.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileLengthsTest {
    @ParameterizedTest
    @ValueSource(ints = {100, 3000})
    void findsTheSameFilesInASmallDirectoryAndInACrowdedOne(int files, @TempDir Path dir) throws IOException {
        Map<String, Long> expected = new HashMap<>();
        for (int i = 0; i < files; i++) {
            Files.write(dir.resolve("f" + i), new byte[i % 7]);
            if (i % 50 == 0) {
                expected.put("f" + i, i % 7L);
            }
        }
        Set<String> names = new HashSet<>(expected.keySet());
        names.add("gone");

        assertThat(FileLengths.of(new LocalFileIO(), dir + "/", names)).isEqualTo(expected);
    }
}
