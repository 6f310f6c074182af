package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load and an ingest get the same rows from a path, or both refuse it. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InputsIT extends LoadedTables {
    private static final Map<String, String> PORTS = new TreeMap<>(Map.of(
            "port=Busan",
            "Busan",
            "PORT=a%2Fb",
            "a/b",
            "port=5%",
            "5%",
            "port=__HIVE_DEFAULT_PARTITION__",
            "",
            "plain",
            ""));
    private static final Map<String, String> MONTHS =
            new TreeMap<>(Map.of("_month=1", "1", "_month=02", "2", "attempt=3", ""));

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void generatedTreesGiveEachRowOnce(String command) throws IOException, SQLException {
        create("id long; port string; _month int", "").text();
        Random random = new Random(1);
        List<String> expected = new ArrayList<>();
        for (int id = 0; id < 60; id++) {
            String tree = "tree" + id / 10;
            String port = List.copyOf(PORTS.keySet()).get(random.nextInt(PORTS.size()));
            String month = List.copyOf(MONTHS.keySet()).get(random.nextInt(MONTHS.size()));
            Path directory =
                    Files.createDirectories(home.resolve(tree).resolve(port).resolve(month));
            Path file = fileWith(
                    id, random.nextInt(3) == 0 ? Files.createDirectories(home.resolve("objects")) : directory, random);
            if (!file.startsWith(directory)) {
                Files.createSymbolicLink(directory.resolve(file.getFileName()), file);
                Path second = Files.createDirectories(home.resolve(tree).resolve("port=Callao"));
                Files.createSymbolicLink(second.resolve(file.getFileName()), file);
                expected.add(id + ",Callao,");
            }
            expected.add(id + "," + PORTS.get(port) + "," + MONTHS.get(month));
            switch (random.nextInt(5)) {
                case 0 -> Files.createSymbolicLink(home.resolve(tree).resolve("Current" + id), directory);
                case 1 -> Files.createSymbolicLink(directory.resolve("up" + id), home.resolve(tree));
                case 2 -> write(tree + "/_old_port=Busan/old.csv", "id\n-1\n");
                case 3 -> write(tree + "/_temporary/0/part.csv", "id\n-2\n");
                default -> write(tree + "/_SUCCESS", "");
            }
            if (id % 10 == 9) {
                run(command, table, home.resolve(tree)).text();
            }
        }
        assertThat(sql("FROM @")).containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void aLinkAddsNoRowsIfTheFileHasItsDirectorysColumn(String command) throws IOException, SQLException {
        create("id long; port string", "").text();
        Path csv = write("tree/all/a.csv", "id,Port\n1,Busan\n");
        for (Path file :
                List.of(csv, export("tree/all/b.parquet", "SELECT 2 AS id, NULL::varchar AS port", "FORMAT parquet"))) {
            Files.createSymbolicLink(
                    Files.createDirectories(home.resolve("tree/port=Busan")).resolve(file.getFileName()), file);
        }
        Files.createSymbolicLink(home.resolve("tree/port=Callao"), home.resolve("tree/all"));
        run(command, table, home.resolve("tree")).text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,Busan", "2,");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void aPartitionThatIsNamedByItselfKeepsItsValue(String command) throws IOException, SQLException {
        create("id long; port string", "").text();
        Path out = export(
                "out", "FROM (VALUES (1, 'Busan'), (2, 'Callao')) v(id, port)", "FORMAT parquet, PARTITION_BY (port)");
        export("out/port=Busan/own.parquet", "SELECT 3 AS id, NULL::varchar AS port", "FORMAT parquet");
        run(command, table, out.resolve("port=Busan")).text();
        run(command, table, Files.createSymbolicLink(home.resolve("latest"), out.resolve("port=Callao")))
                .text();
        run(command, table, Files.createSymbolicLink(home.resolve("port=Durban"), out.resolve("port=Callao")))
                .assertFailed(ExitCode.USAGE, "expected one value for 'port'");
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,Busan", "2,Callao", "3,");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void theFilesOfATableOrOfAnUnfinishedJobAreRefused(String command) throws IOException, SQLException {
        create("id long", "").text();
        write("iceberg/metadata/v1.metadata.json", "{}");
        write("delta/_delta_log/0.json", "{}");
        write("sink/_spark_metadata/0", "v1");
        for (String part :
                List.of("iceberg/data", "delta/day=1", "sink", "hive/delta_0000001_0000001_0000", "job/_temporary/0")) {
            Files.createDirectories(home.resolve(part));
            export(part + "/a.parquet", "SELECT 1 AS id", "FORMAT parquet");
            run(command, table, home.resolve(part)).assertFailed(ExitCode.USAGE, "expected plain files");
        }
        run(command, table, home.resolve("job")).assertFailed(ExitCode.USAGE, "only hidden names");
        load(write("out/_old/a.csv", "id\n1\n"), write("out/new/a.csv", "id\n2\n"))
                .assertFailed(ExitCode.USAGE, "no hidden name");
        assertThat(sql("FROM @")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void jsonTextNamesAStructsFieldsInAnyCase(String command) throws IOException, SQLException {
        create("id long; ship struct<shipname: string>", "").text();
        run(command, table, write("a.csv", "id,ship\n1,\"{\"\"shipName\"\": \"\"a\"\"}\"\n3,\n"))
                .text();
        run(
                        command,
                        table,
                        export("a.parquet", "SELECT 2 AS id, '{\"SHIPNAME\": \"b\"}'::json AS ship", "FORMAT parquet"))
                .text();
        sql("UPDATE @ SET ship = '{\"shipName\": \"c\"}' WHERE id = 3");
        assertThat(sql("SELECT ship.shipname FROM @ ORDER BY id")).containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void aTypedValueIsStoredExactly(String command) throws IOException, SQLException {
        create("id long; d decimal(22,2); b binary", "").text();
        run(command, table, export("a.parquet", "SELECT 1 AS id, 123456792::float AS d, 'abcd' AS b", "FORMAT parquet"))
                .text();
        run(command, table, export("b.parquet", "SELECT 2 AS id, 0.1::double AS d", "FORMAT parquet"))
                .assertFailed(ExitCode.USAGE, "cannot hold exactly");
        assertThat(sql("SELECT d, hex(b) FROM @")).containsExactly("123456792.00,61626364");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void whatPandasAndSparkNoteInAFooterCounts(String command) throws IOException, SQLException {
        create("id long; n long; days list<date>", "").text();
        String index =
                "{\"index_columns\": [{\"kind\": \"range\", \"name\": \"n\", \"start\": 100, \"stop\": 10100, \"step\": 2}]}";
        run(
                        command,
                        table,
                        export(
                                "a.parquet",
                                "SELECT range AS id FROM range(5000)",
                                "ROW_GROUP_SIZE 2048, KV_METADATA {pandas: '%s'}".formatted(index)))
                .text();
        assertThat(sql("SELECT count(*) FROM @ WHERE n = 100 + 2 * id")).containsExactly("5000");

        run(command, table, export("part.parquet", "SELECT 1 AS id", "KV_METADATA {pandas: '%s'}".formatted(index)))
                .assertFailed(ExitCode.USAGE, "reset_index()");

        String legacy = "KV_METADATA {'org.apache.spark.legacyDateTime': ''}";
        run(command, table, export("b.parquet", "SELECT 1 AS id, [DATE '1600-06-01'] AS days", legacy))
                .text();
        run(command, table, export("c.parquet", "SELECT 1 AS id, [DATE '1500-06-11'] AS days", legacy))
                .assertFailed(ExitCode.USAGE, "Spark's legacy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void aSpaceAfterEveryCommaIsNoPartOfAValue(String command) throws IOException {
        create("id long; port string; note string", "").text();
        run(command, table, write("a.csv", "id, \"port\", note\n1, Busan, \n2, \"a, b\",\" c\"\n"))
                .text();
        assertThat(sql("SELECT id, length(port), length(note) FROM @ ORDER BY id"))
                .containsExactly("1,5,", "2,4,2");

        String note = "line\n".repeat(1000);
        run(command, table, write("large.csv", "id, note\n" + ("3, \"" + note + "\"\n").repeat(1000)))
                .text();
        assertThat(sql("SELECT count(*) FROM @ WHERE length(note) = 5000")).containsExactly("1000");
        run(command, table, write("quoted.csv", "id\n\"\"\n"))
                .assertFailed(ExitCode.USAGE, "an empty field without quotes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    void anEmptyRowIsRefusedUntilItsMeaningIsGiven(String command) throws IOException {
        String definition = "{table: %s, columns: [{name: id, type: long}, {name: port, type: string}],"
                + " sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]}";
        run("table create -f", write("table.yaml", "---\n" + definition.formatted(table)), "--store-dir", home)
                .text();
        Path file = write("a.csv", "id,port\n1,Busan\n,\n");
        run(command, table, file).assertFailed(ExitCode.USAGE, "in line 3: expected a value; found an empty row");
        run(command, table, file, "--empty-rows=skip").text();
        run(command, table, write("b.csv", "id,port\n,\n"), "--empty-rows=keep").text();
        assertThat(sql("FROM @ ORDER BY id")).containsExactly("1,Busan", ",");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "ingest"})
    @EnabledOnOs(OS.LINUX)
    void aDeletedFileIsReadThroughItsDescriptor(String command) throws IOException, InterruptedException {
        create("id long", "").text();
        Path file = write("here", "id\n1\n");
        Process holder =
                new ProcessBuilder("sleep", "600").redirectInput(file.toFile()).start();
        try {
            Files.delete(file);
            run(command, table, "/proc/%s/fd/0".formatted(holder.pid()), "--format=csv")
                    .text();
        } finally {
            holder.destroyForcibly().waitFor();
        }
        assertThat(sql("FROM @")).containsExactly("1");
    }

    private Path fileWith(int id, Path directory, Random random) throws IOException, SQLException {
        String name = directory.resolve("part-" + id).toString();
        String csv = "id\n" + id + "\n";
        return switch (random.nextInt(3)) {
            case 0 -> export(name + ".parquet", "SELECT %s AS id".formatted(id), "FORMAT parquet");
            case 1 -> write(name + ".csv", csv);
            default -> {
                Path file = Path.of(name + ".csv.gz");
                try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
                    out.write(csv.getBytes(UTF_8));
                }
                yield file;
            }
        };
    }
}
