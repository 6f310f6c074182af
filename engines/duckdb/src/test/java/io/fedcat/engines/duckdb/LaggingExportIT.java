package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.iceberg.SnapshotExporter;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.salvage.TableSalvager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots of a busy table may show rows where they were a moment ago, and must still have exactly their cut's rows. */
class LaggingExportIT {
    private static final Duration LAG = Duration.ofMinutes(1);

    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private final Stores front = new Stores();
    private final SnapshotExporter exporter = new SnapshotExporter(front);
    private final List<String> history = new ArrayList<>();

    @AfterEach
    void closeStores() {
        front.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachSnapshotHasTheRowsOfItsCut(long seed) throws IOException {
        Random random = new Random(seed);
        TestTable table = CATALOG.create("lagging.seed" + seed, "a int");
        List<Instant> times = new ArrayList<>();
        long next = 0;
        for (int step = 0; step < 80; step++) {
            times.add(Instant.now());
            int choice = random.nextInt(20);
            history.add(Integer.toString(choice));
            if (choice < 8) {
                long from = next;
                next += 1 + random.nextInt(50);
                table.put(choice < 4 ? LOG : ROWS, from, next, id -> Map.of("a", 1));
            } else if (choice < 12) {
                correctAny(table, random);
            } else if (choice < 17) {
                Instant before = times.get(Math.max(0, times.size() - 1 - random.nextInt(10)));
                table.moveOlder(choice < 15 ? LOG : ROWS, choice == 12 ? ROWS : FILES, before);
            } else if (choice == 17) {
                table.foldAndCompact();
            } else if (choice == 18) {
                Table cut = table.cut().table();
                CATALOG.stores().cache(cut).render(cut);
            } else if (random.nextBoolean()) {
                table.alter(new SchemaEdit.Add("c" + step, ColumnType.parse("int"), false));
            }
            if (random.nextInt(3) > 0) {
                check(table);
            }
        }
    }

    @Test
    void aHandOffIsTakenInLaterAndACorrectionCopiesTheRestOfItsFile() throws IOException {
        TestTable table = CATALOG.create("lagging.later", "a int");
        check(table);
        table.put(ROWS, 0, 10_000, id -> Map.of("a", 1));
        table.put(LOG, 10_000, 10_010, id -> Map.of("a", 1));
        check(table);
        table.correct(Correction.update(Map.of("id", 7L), Map.of("a", 2)));
        table.correct(Correction.deletion(Map.of("id", 8L)));
        check(table);
        table.move(LOG, FILES);
        check(table);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> check(table).stream().anyMatch(file -> file.contains("/data/")));
    }

    @Test
    void rowsThatASalvageGivesUpAreGoneAtOnce() throws IOException {
        TestTable table = CATALOG.create("lagging.salvaged", "a int");
        for (int id = 0; id < 2; id++) {
            table.put(LOG, id, id + 1, any -> Map.of("a", 1));
            table.move(LOG, FILES);
        }
        List<String> files = check(table);
        Files.delete(Path.of(files.get(0)));
        new TableSalvager(table.context(), null).salvage();
        table.foldAndCompact();

        assertThat(check(table)).containsExactly(files.get(1));
    }

    private void correctAny(TestTable table, Random random) {
        Table cut = table.cut().table();
        List<Row> rows = read(
                cut,
                TableScan.of(cut).splits(CATALOG.stores(), cut.source(ROWS)).toList());
        if (!rows.isEmpty()) {
            Map<String, Object> key = Map.of(
                    "id", requireNonNull(rows.get(random.nextInt(rows.size())).get(0)));
            table.correct(
                    random.nextInt(3) == 0
                            ? Correction.deletion(key)
                            : Correction.update(key, Map.of("a", random.nextInt())));
        }
    }

    /** Returns the paths of the snapshot's data files. */
    private List<String> check(TestTable table) throws IOException {
        Table cut = table.cut().table();
        TableMetadata exported = exporter.export(cut, LAG).join();
        List<DataFile> files = new ArrayList<>();
        for (GenericRecord manifest : records(exported.currentSnapshot().manifestListLocation())) {
            for (GenericRecord entry : records(manifest.get("manifest_path").toString())) {
                GenericRecord file = (GenericRecord) entry.get("data_file");
                if (!entry.get("status").equals(2)) {
                    files.add(new DataFile(
                            file.get("file_path").toString(),
                            (Long) file.get("record_count"),
                            (Long) file.get("file_size_in_bytes"),
                            Map.of()));
                }
            }
        }
        assertThat(exported.currentSnapshot().snapshotId()).isEqualTo(cut.changedAt());
        assertThat(texts(read(
                        cut,
                        files.stream()
                                .<Split>map(file -> new Split.OfFile(FILES, file))
                                .toList())))
                .as("after %s", history)
                .isEqualTo(texts(TableScan.of(cut).rows(CATALOG.stores()).toList()));
        return files.stream().map(DataFile::path).toList();
    }

    private static List<Row> read(Table cut, List<Split> splits) {
        TableScan scan = TableScan.of(cut);
        return RowReader.concat(splits, split -> scan.read(CATALOG.stores(), split))
                .toList();
    }

    private static List<GenericRecord> records(String path) throws IOException {
        List<GenericRecord> records = new ArrayList<>();
        try (DataFileReader<GenericRecord> avro =
                new DataFileReader<>(Path.of(path).toFile(), new GenericDatumReader<>())) {
            avro.forEach(records::add);
        }
        return records;
    }

    private static List<String> texts(List<Row> rows) {
        return rows.stream()
                .map(row -> row.origin() + " " + row.values())
                .sorted()
                .toList();
    }
}
