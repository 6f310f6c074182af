package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.load.Load;
import io.fedcat.workers.turn.Turn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadIT extends LoadedTables {
    /** So that each commit has one row group. */
    private static final Load.Options SMALL_SECTIONS = new Load.Options(null, null, List.of(), 1);

    @Test
    void aFileIsLoadedOnceWhateverItIsCalled() throws IOException {
        create("id long; name string", "").text();
        Path first = write("in/a.csv", "id,name\n1,a\n2,\n");
        write("in/_SUCCESS", "");
        write("in/empty.csv", "id,name\n");
        assertThat(load(home.resolve("in")).text()).startsWith("Loaded 2 rows from 2 files");

        Files.move(first, home.resolve("in/renamed.csv"));
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(home.resolve("in/b.csv.gz")))) {
            out.write("\uFEFFNAME,ID\r\n\"\",3".getBytes(UTF_8));
        }
        assertThat(load(home.resolve("in")).text())
                .startsWith("Loaded 1 row from 1 file")
                .contains("Skipped 2 files");
        assertThat(sql("SELECT id, name IS NULL FROM @ ORDER BY id")).containsExactly("1,false", "2,true", "3,false");

        load(home.resolve("in"), "--again", "second").text();
        load(home.resolve("in"), "--again", "second").text();
        assertThat(sql("SELECT count(*) FROM @")).containsExactly("6");
    }

    @Test
    void aSpreadsheetsFileOfSeveralPiecesGivesAllItsRows() throws IOException {
        create("id long; note string; day date", "").text();
        StringBuilder text = new StringBuilder("sep=;\r\nCalls;;;\r\nid;note;day;\r\n");
        for (int id = 0; id < 200_000; id++) {
            text.append(id).append(";\"a;\n,\"\"b\";03/04/2026;\r\n");
        }
        Path file = write("a.csv", text.toString());

        load(file).assertFailed(ExitCode.USAGE, "--date-order");
        load(file, "--date-order", "dmy").text();
        assertThat(sql("SELECT count(DISTINCT id), count(DISTINCT note), min(length(note)), max(day)::varchar FROM @"))
                .containsExactly("200000,1,6,2026-04-03");
    }

    @Test
    void numbersAreReadAsDataFramesWriteThem() throws IOException {
        create("id long; kg double", "").text();
        load(write("a.csv", "id,kg\n1,nan\n2,inf\n3,-inf\n")).text();
        load(write("b.csv", "id,kg\n-40.0,\n")).text();
        load(write("c.csv", "id\n9007199254740992.0\n")).assertFailed(ExitCode.USAGE, "without a fraction");
        load(write("d.csv", "id\n1.000\n")).assertFailed(ExitCode.USAGE, "separators of thousands");
        assertThat(sql("SELECT id, kg::varchar FROM @ ORDER BY id"))
                .containsExactly("-40,", "1,nan", "2,inf", "3,-inf");
    }

    @Test
    void aGzipFileGivesAllOfItsMembersOrNone() throws IOException {
        create("id long", "").text();
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        int lastStart = 0;
        for (String text : List.of("id\n1\n", "2\n")) {
            lastStart = members.size();
            try (OutputStream out = new GZIPOutputStream(members)) {
                out.write(text.getBytes(UTF_8));
            }
        }
        Path file = home.resolve("a.csv.gz");
        byte[] damaged = members.toByteArray();
        damaged[lastStart] = 0;
        load(Files.write(file, damaged)).assertFailed(ExitCode.USAGE, "a.csv.gz");
        load(Files.write(file, Arrays.copyOf(members.toByteArray(), lastStart + 5)))
                .assertFailed(ExitCode.USAGE, "a.csv.gz");
        load(Files.write(file, members.toByteArray())).text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void loadedRowsAreOrdinaryRows() throws IOException {
        create("id long; name string", "sort_by: [name]").text();
        run("sql", "INSERT INTO %s VALUES (1, 'a')".formatted(table)).text();
        String changes = "changes --advance %s %s".formatted(table, home.resolve("cursor"));
        run(changes).text();
        load(write("a.csv", "id,name\n2,z\n3,y\n4,x\n")).text();
        assertThat(run(changes + " --csv").text().lines().skip(1)).containsExactlyInAnyOrder("2,z", "3,y", "4,x");

        run("sql", "UPDATE %s SET name = 'new' WHERE id = 2".formatted(table)).text();
        run("sql", "DELETE FROM %s WHERE id = 4".formatted(table)).text();
        load(write("b.csv", "id\n5\n"), home.resolve("a.csv")).text();
        run("folder --once", table).text();
        run("collector --once", table).text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,a", "2,new", "3,y", "5,");
        assertThat(run("verify", table).text()).contains("No gap");
    }

    @Test
    void directoriesGiveTheColumnsThatFilesLack() throws IOException, SQLException {
        create("id long; port string; day date", "").text();
        Path lake = export(
                "lake",
                "FROM (VALUES (1, 'a/b +%', DATE '2027-01-31'), (2, NULL, DATE '2027-02-01')) t(id, port, day)",
                "FORMAT parquet, PARTITION_BY (day, port)");
        load(lake).text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,a/b +%,2027-01-31", "2,,2027-02-01");

        Files.createDirectory(lake.resolve("_delta_log"));
        load(lake).assertFailed(ExitCode.USAGE, "rows that it has deleted");
    }

    @Test
    void aLargeCsvIsCutOnlyBetweenRecordsAndAMistakeNamesItsLine() throws IOException {
        create("id long; size string; note string", "").text();
        int rows = 60_000;
        String note = "1,2,\"\"3\"\"\n".repeat(12);
        String csv = IntStream.range(0, rows)
                .mapToObj(id -> id + ",5\" disk,\"" + note + "\"\n")
                .collect(joining("", "id,size,note\n", ""));

        load(write("a.csv", csv + "1.5,,\n"))
                .assertFailed(
                        ExitCode.USAGE,
                        "a.csv: in line %s: in column 'id', expected long; found '1.5'".formatted(2 + 13 * rows));
        assertThat(sql("SELECT count(*) FROM @")).containsExactly("0");
        load(write("a.csv", csv)).text();
        assertThat(
                        sql(
                                "SELECT count(*), count(DISTINCT id), count(DISTINCT size || note), max(length(size || note)) FROM @"))
                .containsExactly("60000,60000,1,103");
    }

    @Test
    void noValueIsChangedToFit() throws IOException, SQLException {
        create(
                        "id long; n int; f float; d decimal(4,1); wide decimal(20,0); ts timestamptz; s struct<a: int>; m map<string, int>",
                        "")
                .text();
        Map<String, String> refusals = Map.of(
                "2147483648 AS n", "in row 1: in column 'n', expected int",
                "4294967295::UINTEGER AS n", "expected int",
                "0.1::DOUBLE AS f", "cannot hold exactly",
                "1.25 AS d", "expected decimal(4,1)",
                "100000000000000000000::DECIMAL(38,0) AS wide", "expected decimal(20,0)",
                "TIMESTAMP '2027-01-01' AS ts", "expected timestamptz",
                "TIMESTAMPTZ 'infinity' AS ts", "in column 'ts'",
                "{a: 1, b: 2} AS s", "found 'b'",
                "[{key: 'a', value: 1}, {key: 'a', value: 2}] AS m", "a key of its own",
                "1 AS other", "found 'other'");
        for (Map.Entry<String, String> refusal : refusals.entrySet()) {
            Run refused = load(export("a.parquet", "SELECT 1 AS id, " + refusal.getKey(), "FORMAT parquet"));
            assertThat(refused.exitCode()).as(refusal.getKey()).isNotZero();
            assertThat(refused.err()).contains("a.parquet", refusal.getValue());
        }
        load(export("a.parquet", "SELECT nullif(range, 4321) AS id FROM range(5000)", "ROW_GROUP_SIZE 2048"))
                .assertFailed(ExitCode.USAGE, "in row 4322: expected a value for the key 'id'");
        load(export("a.parquet", "SELECT 1 AS id, range << 19 AS n FROM range(5000)", "FORMAT parquet"))
                .assertFailed(ExitCode.USAGE, "in row 4097: in column 'n'");
        load(write("a.csv", "id,n\n,1\n")).assertFailed(ExitCode.USAGE, "in line 2: expected a value for the key 'id'");
        assertThat(sql("SELECT count(*) FROM @")).containsExactly("0");
    }

    @Test
    void aColumnIsLeftOutOnlyOnRequest() throws IOException, SQLException {
        create("id long; n int", "").text();
        load(
                        write("a.csv", "x,id,n\nno,1,2\n"),
                        export("a.parquet", "SELECT 3 AS id, [1] AS X, 4 AS n", "FORMAT parquet"),
                        "--ignore-column=x")
                .text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,2", "3,4");
    }

    @Test
    void onlyADirectoryThatGivesValuesMakesAnEqualFileANewOne() throws IOException {
        create("id long; port string", "").text();
        write("attempt=1/port=a/x.csv", "id\n1\n");
        assertThat(load(home.resolve("attempt=1")).text()).startsWith("Loaded 1 row");
        Path moved = Files.move(home.resolve("attempt=1"), home.resolve("attempt=2"));
        write("attempt=2/port=b/x.csv", "id\n1\n");
        load(moved).text();
        assertThat(sql("FROM @ ORDER BY port")).containsExactly("1,a", "1,b");

        for (String change : List.of("add-column %s attempt int", "rename-column %s port harbour")) {
            run("schema " + change.formatted(table)).text();
            assertThat(load(moved).text()).startsWith("Loaded 0 rows");
        }
    }

    @Test
    void aKeyedTableRefuses() throws IOException {
        create("id long", "upsert: {}").text();
        load(write("a.csv", "id\n1\n1\n")).assertFailed(ExitCode.REFUSED, "Use 'fedcat ingest'");
    }

    @Test
    void aLoadThatDiesAroundAnyCommitGoesOnWhereItWas() throws IOException, SQLException {
        create("id long", "").text();
        Path input = numbers(0);
        for (Step fatal : List.of(Step.STAGED, Step.SAVED, Step.STAGED, Step.SAVED)) {
            assertThatThrownBy(() -> loadInSections(input, step -> {
                        if (step == fatal) {
                            throw new IllegalStateException("killed");
                        }
                    }))
                    .hasMessage("killed");
        }
        assertThat(sql("SELECT count(*) FROM @")).containsExactly("4096");
        assertThatThrownBy(() -> loadInSections(numbers(1), step -> {})).hasMessageContaining("to begin as it did");

        assertThat(loadInSections(numbers(0), step -> {}).rows()).isEqualTo(9000 - 4096);
        assertThat(sql("SELECT count(*), count(DISTINCT id) FROM @")).containsExactly("9000,9000");
        assertThat(run("verify", table).text()).contains("No gap");
    }

    @Test
    void aFrozenLoadAddsNothingOnceAnotherHasTakenOver() throws IOException, SQLException {
        create("id long", "").text();
        Path input = numbers(0);
        AtomicBoolean froze = new AtomicBoolean();
        Load.Result frozen = loadInSections(input, step -> {
            if (step == Step.STAGED && !froze.getAndSet(true)) {
                try (Stores stores = new Stores()) {
                    Turn.seize(context(stores), "files", ClaimKind.EDIT).close();
                }
                loadInSections(input, other -> {});
            }
        });
        assertThat(frozen.rows()).isZero();
        assertThat(sql("SELECT count(*), count(DISTINCT id) FROM @")).containsExactly("9000,9000");
    }

    @Test
    void aColumnThatIsReplacedMeanwhileGetsItsValues() throws IOException {
        create("id long; n int", "").text();
        AtomicBoolean replaced = new AtomicBoolean();
        loadInSections(write("a.csv", "id,n\n1,007\n"), step -> {
            if (step == Step.CLAIMED && !replaced.getAndSet(true)) {
                run("schema drop-column " + table + " n").text();
                run("schema add-column " + table + " n string --unique-field").text();
            }
        });
        assertThat(sql("FROM @")).containsExactly("1,007");
    }

    private Path numbers(int first) throws SQLException {
        return export(
                "numbers.parquet",
                "SELECT range + %s AS id FROM range(9000)".formatted(first),
                "FORMAT parquet, ROW_GROUP_SIZE 2048");
    }

    private Load.Result loadInSections(Path input, Consumer<Step> onStep) {
        try (Stores stores = new Stores()) {
            return new Load(context(stores).withListener(event -> onStep.accept(event.step())), SMALL_SECTIONS)
                    .run(List.of(input), share -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private WorkerContext context(Stores stores) {
        return WorkerContext.of(client, stores, TableName.parse(table), "load");
    }
}
