package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadCopiesIT extends OnOneNode {
    @ParameterizedTest
    @CsvSource({"dead, 0", "twin, 0", "dead, 1", "twin, 1"})
    void verifyNamesADamagedCopyAndTheCollectorWritesItAgain(String ending, int addedBytes) throws IOException {
        String table = "t." + ending + addedBytes;
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}]
                sources: [{name: files, kind: files, location: "%s"}]
                """.formatted(table, dir.resolve(table))))
                .text();
        run("sql", "INSERT INTO %s FROM range(100)".formatted(table)).text();
        run("sql", "DELETE FROM %s WHERE id = 2".formatted(table)).text();
        Path copy;
        try (Stream<Path> files = Files.walk(dir.resolve(table))) {
            copy = files.filter(file -> file.toString().endsWith("." + ending))
                    .findAny()
                    .orElseThrow();
        }
        byte[] sound = Files.readAllBytes(copy);
        byte[] damaged = Arrays.copyOf(sound, sound.length + addedBytes);
        damaged[damaged.length - 1] ^= 1;
        Files.write(copy, damaged);

        assertThat(run("verify", table)
                        .assertFailed(ExitCode.FAILED, "has faults")
                        .out())
                .contains("endangered", copy.toString());
        run("collector --once", table).text();

        assertThat(copy).hasBinaryContent(sound);
        run("verify", table).text();
    }
}
