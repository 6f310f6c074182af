package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** What {@code verify} says of a table whose sources have come and gone, or whose catalog has. */
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
class DetachedSourcesIT extends OnOneNode {
    private String table;
    private Path home;
    private int ids;

    @BeforeEach
    void createTable(TestInfo test) throws IOException {
        table = "t." + test.getTestMethod().orElseThrow().getName();
        home = Files.createDirectory(dir.resolve(table));
        run("table create --store-dir", home, "-f", Files.writeString(home.resolve("table.yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: log}
                  - {name: rows, kind: rows, lanes: 1, location: rows}
                  - {name: files, kind: files, location: files}
                """.formatted(table)))
                .text();
    }

    @Test
    void aLossOutlastsTheDetachOfItsRowStore() throws IOException {
        ingestTwo("rows");
        try (Stream<Path> inStore = Files.list(home.resolve("rows"))) {
            Files.move(
                    inStore.filter(path -> path.toString().endsWith("-rows"))
                            .findAny()
                            .orElseThrow(),
                    home.resolve("lost"));
        }
        run("salvage --accept-loss", table).text();
        ingestTwo("rows");
        moveAndDetach("rows");

        Run verify = run("verify", table);

        verify.assertFailed(ExitCode.FAILED, "has faults");
        assertThat(verify.out()).contains("gap: 2 rows", "the detached 'rows'");
    }

    @Test
    void theHolesOfARowStoreThatWasDetachedBelowLevel15AreUncertain() throws IOException {
        try (LocalCluster old = LocalCluster.in(home.resolve("old"))
                .nodes(1)
                .level(FormatLevel.LEVEL_14)
                .start()) {
            String catalog = "--catalog " + old.catalogUrl() + " ";
            Stream.of(
                            "table create --store-dir %s -f %s"
                                    .formatted(home.resolve("stores"), home.resolve("table.yaml")),
                            "ingest @ --source rows " + Files.writeString(home.resolve("rows.csv"), "id\n1\n2\n"),
                            "correct @ --key id=1 --delete",
                            "mover @ --once --from rows --to files --leave 0s --every 0s",
                            "table detach @ rows")
                    .forEach(line -> Run.of(catalog + line.replace("@", table)).text());

            assertThat(Run.of(catalog + "verify", table)
                            .assertFailed(ExitCode.UNCERTAIN, "nothing can tell")
                            .out())
                    .contains("uncertain", "below format level 15");
        }
    }

    @Test
    void aSoundRowStoreLeavesNoGap() throws IOException {
        ingestTwo("rows");
        ingestTwo("log");
        run("mover --once --from log --to rows --leave 0s --every 0s", table).text();
        ingestTwo("rows");
        run("sql", "DELETE FROM %s WHERE id = 5".formatted(table)).text();
        moveAndDetach("rows");

        assertThat(run("verify", table).text()).contains("No gap");
    }

    @Test
    void aLogThatReturnsUnderOtherNamesLeavesNoGap() throws IOException {
        String name = "log";
        ingestTwo(name);
        for (String next : new String[] {"back", "again"}) {
            run("sql", "DELETE FROM %s WHERE id = %s".formatted(table, ids - 2)).text();
            moveAndDetach(name);
            name = next;
            String spec = "{name: %s, kind: log, lanes: 1, location: '%s', start: [%s]}"
                    .formatted(name, home.resolve("log"), ids);
            run("table attach", table, "-f", Files.writeString(home.resolve("log.yaml"), spec))
                    .text();
            ingestTwo(name);

            assertThat(run("verify", table).text()).contains("No gap");
        }
    }

    @Test
    void aTableInQuarantineCanBeVerified() throws IOException {
        ingestTwo("log");
        run("backup create", home.resolve("backup")).text();
        Path restored = home.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", home.resolve("backup"))
                    .text();
            String url = LocalCluster.open(restored).catalogUrl();

            assertThat(Run.of("verify --catalog", url, table).text()).contains("No gap");
        } finally {
            Run.of("cluster down --dir", restored).text();
        }
    }

    private void ingestTwo(String source) throws IOException {
        ids += 2;
        run(
                        "ingest --source",
                        source,
                        table,
                        Files.writeString(home.resolve(ids + ".csv"), "id\n%s\n%s\n".formatted(ids - 2, ids - 1)))
                .text();
    }

    private void moveAndDetach(String source) {
        run("mover --once --to files --leave 0s --every 0s --from", source, table)
                .text();
        run("table detach", table, source).text();
    }
}
