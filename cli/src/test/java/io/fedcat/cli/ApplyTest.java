package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyTest extends OnALog {
    private static final String BASE = """
            table: NS.t
            columns:
              - {name: id, type: long, key: true}
              - {name: n, type: int}
              - {name: email, type: string}
            sources:
              - {name: log, kind: log, location: NS/log, lanes: 1, mapping: {email: user.email}, move: {to: files, leave: 1m, every: 1h}}
              - {name: files, kind: files, location: NS/files}
            """;

    @TempDir
    Path files;

    @Test
    void manyTablesAreMadeOnceAndAFailureSparesTheOthers() throws IOException {
        for (int i = 0; i < 200; i++) {
            write(
                    "team%s/%s.yml".formatted(i % 3, i),
                    BASE.replace("NS.t", "NS.t" + i).replace("NS/", "NS/%s/".formatted(i)));
        }
        write(".git/config.json", "not a definition");
        write("wrong.yaml", BASE.replace("to: files", "to: nowhere"));

        assertThat(apply("--plan").json().get("created").asInt()).isEqualTo(201);
        assertThat(run("table list --json", name).json().get("tables")).isEmpty();
        Run first = apply("");
        assertThat(first.exitCode()).isEqualTo(1);
        assertThat(first.answer().get("created").asInt()).isEqualTo(200);
        assertThat(first.out()).contains("nowhere");

        Files.delete(files.resolve("wrong.yaml"));
        Files.delete(files.resolve("team0/0.yml"));
        long version = version();
        JsonNode again = apply("").json();
        assertThat(again.get("unchanged").asInt()).isEqualTo(199);
        assertThat(again.get("without_file").toString()).isEqualTo("[\"%s.t0\"]".formatted(name));
        assertThat(version()).isEqualTo(version);
    }

    @Test
    void aMistakeInAnyFileChangesNothing() throws IOException {
        write("a.yaml", BASE);
        write("b.yaml", BASE);
        write("c.yaml", "table: [");

        apply("").assertFailed(ExitCode.USAGE, "expected one file").assertFailed(ExitCode.USAGE, "c.yaml");
        assertThat(run("table list --json", name).json().get("tables")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            type: int              | type: long
            every: 1h              | every: 5m
            lanes: 1               | lanes: 3
            lanes: 1               | lanes: 1, bad_records: set_aside
            lanes: 1               | lanes: 1, new_fields: add
            sources:               | ~  - {name: no, type: 'list<struct<a: int>>'}~sources:
            sources:               | ~  - {name: at, type: date}~sort_by: [at]~sources:
            """)
    void whatLosesNothingIsAppliedAndShownAgain(String from, String to) throws IOException {
        write("t.yaml", BASE);
        apply("").text();
        write("t.yaml", BASE.replace(from, to.replace('~', '\n')));
        long version = version();

        assertThat(apply("--plan").json().get("changed").asInt()).isOne();
        assertThat(version()).isEqualTo(version);
        Run first = apply("");
        assertThat(first.answer().get("left").asInt()).as(first.out()).isZero();
        assertThat(first.json().get("changed").asInt()).isOne();
        assertThat(apply("").json().get("unchanged").asInt()).isOne();

        String shown = run("table show --yaml", name + ".t").out();
        write("t.yaml", shown);
        assertThat(apply("").json().get("unchanged").asInt()).isOne();
        write("t.yaml", shown.replace(name, name + "_copy"));
        apply("").text();
        assertThat(run("table show --yaml", name + "_copy.t").out()).isEqualTo(shown.replace(name, name + "_copy"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            - {name: n, type: int}                       | ''                             | schema drop-column
            name: n,                                     | name: count,                   | schema rename-column
            type: int                                    | type: string                   | cannot hold
            type: int                                    | type: int, key: true           | key cannot change
            user.email                                   | mail                           | schema remap-column
            NS/files                                     | /elsewhere                     | table relocate
            ', move: {to: files, leave: 1m, every: 1h}'  | ''                             | could then expire
            lanes: 1                                     | lanes: 1, new_fields: ignore   | would lose fields
            lanes: 1                                     | lanes: 1, known_fields: [x]    | known fields
            name: log,                                   | name: other,                   | table detach
            sources:                                     | upsert: {}~sources:            | table upsert
            """)
    void whatCouldLoseSomethingIsOnlyListed(String from, String to, String advice) throws IOException {
        write("t.yaml", BASE);
        apply("").text();
        write("t.yaml", BASE.replace(from, to.replace('~', '\n')));

        assertLeft(advice);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", new_fields: report"})
    void anOutdatedFileBringsNoDroppedFieldBack(String setting) throws IOException {
        write("t.yaml", BASE.replace("lanes: 1", "lanes: 1" + setting));
        apply("").text();
        run("schema drop-column", name + ".t", "email").text();

        assertLeft("email");
    }

    private void assertLeft(String advice) {
        long version = version();
        Run run = apply("");
        assertThat(run.exitCode()).as(run.out() + run.err()).isEqualTo(8);
        assertThat(run.answer().findValue("tables").findValue("left").toString())
                .contains(advice);
        assertThat(version()).isEqualTo(version);
    }

    private long version() {
        return run("table list --json", name).json().get("version").asLong();
    }

    private Run apply(String options) {
        return run(("apply --json " + options).strip(), "--store-dir", dir.resolve("stores"), files);
    }

    private void write(String path, String text) throws IOException {
        Files.createDirectories(files.resolve(path).getParent());
        Files.writeString(files.resolve(path), text.replace("NS", name));
    }
}
