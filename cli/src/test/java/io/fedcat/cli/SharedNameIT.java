package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Below format level 14, two logs of a table could have one name in turn. */
@SuppressWarnings("NullAway.Init") // JUnit and the test fill the fields.
class SharedNameIT {
    @TempDir
    private Path dir;

    private String catalog;

    @Test
    void aLogThatReturnsInheritsNoDeathOfAnotherThatHadItsName() throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .level(FormatLevel.LEVEL_13)
                .start()) {
            catalog = " --catalog " + cluster.catalogUrl();
            create(
                    "t.t",
                    log("log", "first", 0)
                            + ", {name: files, kind: files, location: '%s'}".formatted(dir.resolve("files")));
            create("t.mirror", log("log", "second", 0));
            run("ingest t.t", "id\n1\n2\n", "a.csv");
            run("ingest t.mirror", "id\n1\n2\n3\n4\n", "b.csv");
            Run.of("mover t.t --once --from log --to files --leave 0s --every 0s" + catalog)
                    .text();
            Run.of("table detach t.t log" + catalog).text();
            run("table attach t.t -f", log("log", "second", 2), "source.yaml");
            Run.of("publisher t.t --once" + catalog).text();
            Run.of("sql" + catalog, "DELETE FROM t.t WHERE id = 3").text();

            run("table attach t.t -f", log("back", "first", 2), "source.yaml");
            run("ingest t.t --source back", "id\n5\n6\n", "c.csv");

            assertThat(Run.of("sql --csv" + catalog, "SELECT id FROM t.t ORDER BY id")
                            .text()
                            .lines())
                    .containsExactly("id", "1", "2", "4", "5", "6");
        }
    }

    private String log(String name, String place, long start) {
        return "{name: %s, kind: log, lanes: 1, location: '%s', start: [%s]}"
                .formatted(name, dir.resolve(place), start);
    }

    private void create(String table, String sources) throws IOException {
        run(
                "table create -f",
                "{table: %s, columns: [{name: id, type: long, key: true}], sources: [%s]}".formatted(table, sources),
                "table.yaml");
    }

    private void run(String command, String input, String file) throws IOException {
        Run.of(catalog.strip() + " " + command, Files.writeString(dir.resolve(file), input))
                .text();
    }
}
