package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commands that do something other than what their user probably meant must say so. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentMistakesIT extends OnOneNode {
    @Test
    void aColumnWhoseNameIsTheKeyOfAnotherColumnIsWarnedOf() throws IOException {
        createWithOneRow("t.keys");
        assertThat(run("schema rename-column t.keys x y").err()).isEmpty();

        Run added = run("schema add-column t.keys x string");

        assertThat(added.text()).startsWith("Added x");
        assertThat(added.err()).contains("key 'x' in 'log' feeds the column 'y'", "key 'x_3'");
        assertThat(run("schema add-column t.keys z string").err()).isEmpty();
    }

    @Test
    void aRemapToAFieldThatHoldsNothingIsWarnedOf() throws IOException {
        createWithOneRow("t.remapped");

        Run mistyped = run("schema remap-column t.remapped x log rout.origin");

        assertThat(mistyped.text()).startsWith("Mapped x");
        assertThat(mistyped.err()).contains("'x' is null in");
        assertThat(run("schema remap-column t.remapped x log x").err()).isEmpty();
    }

    @Test
    void aMoverThatWasRefusedDoesNotExitWithZero() throws IOException {
        createWithOneRow("t.refused");
        StringWriter err = new StringWriter();
        PrintWriter remapOnceCopied = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void println(String line) {
                if (line.contains("\"copied\"")) {
                    run("schema remap-column t.refused x log other").text();
                }
            }
        };
        String mover =
                "--catalog " + cluster.catalogUrl() + " mover t.refused --from log --to files --leave 0s --once --json";

        int exitCode = Fedcat.run(remapOnceCopied, new PrintWriter(err), mover.split(" ", -1));

        new Run(exitCode, "", err.toString()).assertFailed(ExitCode.FAILED, "found work left");
        run("mover t.refused --from log --to files --leave 0s --once").text();
    }

    @Test
    void anIngestThatFailedOnlyToReportItsSuccessDoublesNoRowWhenItIsRepeated() throws IOException {
        createWithOneRow("t.unreported");
        Path rows = Files.writeString(dir.resolve("unreported.csv"), "id,x\n2,Durban\n");
        PrintWriter closed = new PrintWriter(Writer.nullWriter());
        closed.close();
        String[] ingest = {"--catalog", cluster.catalogUrl(), "ingest", "t.unreported", rows.toString()};
        assertThat(Fedcat.run(closed, new PrintWriter(Writer.nullWriter()), ingest))
                .isEqualTo(ExitCode.FAILED.number());

        run("ingest t.unreported", rows).text();

        assertThat(run("sql --csv", "SELECT id FROM t.unreported ORDER BY id")
                        .text()
                        .lines())
                .containsExactly("id", "1", "2");
    }

    private static void createWithOneRow(String table) throws IOException {
        Path definition = Files.writeString(dir.resolve(table + ".yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: x, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]
                """.formatted(table));
        run("table create -f", definition, "--store-dir", dir.resolve(table)).text();
        run("ingest " + table, Files.writeString(dir.resolve("row.csv"), "id,x\n1,Santos\n"))
                .text();
    }
}
