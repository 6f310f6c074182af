package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableStoreLongIT extends OnOneNode {
    private static final String QUERY = "SELECT sum(id) FROM t.events";

    @BeforeAll
    static void fillAFileStore() throws IOException {
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), """
                table: t.events
                columns: [{name: id, type: long, key: true}]
                sources: [{name: files, kind: files, location: "%s"}]
                """.formatted(dir.resolve("files"))))
                .text();
        run("load t.events", Files.writeString(dir.resolve("rows.csv"), "id\n1\n2\n"))
                .text();
        run("sql", "DELETE FROM t.events WHERE id = 1").text();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/files", "/data", "\\.parquet", "\\.avro", "\\.dead"})
    void theErrorNamesThePermissionAndNoLoss(String ending) throws IOException {
        Path locked;
        try (Stream<Path> all = Files.walk(dir.resolve("files"))) {
            locked = all.filter(path -> path.toString().matches(".*" + ending))
                    .findFirst()
                    .orElseThrow();
        }
        Set<PosixFilePermission> before = Files.getPosixFilePermissions(locked);
        Files.setPosixFilePermissions(locked, Set.of());
        try {
            // Root reads any file, unless it gives that right up.
            List<String> command = new ArrayList<>(
                    Files.isReadable(locked)
                            ? List.of("setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search")
                            : List.of());
            command.addAll(Jvm.command(
                    List.of("-XX:TieredStopAtLevel=1"), Fedcat.class, "--catalog", cluster.catalogUrl(), "sql", QUERY));
            Path output = dir.resolve("output");
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();

            int code = Exits.await(process);
            assertThat(Files.readString(output))
                    .contains("has no permission to read " + locked)
                    .doesNotContain("found none", "Restore", "salvage");
            assertThat(code).isEqualTo(ExitCode.FAILED.number());
        } finally {
            Files.setPosixFilePermissions(locked, before);
        }
    }
}
