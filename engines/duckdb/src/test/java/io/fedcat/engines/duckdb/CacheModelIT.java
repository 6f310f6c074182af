package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.splits.Wire;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.workers.correct.Correction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes a table at random, and checks after each step that a cut reads the same through the cache as from the stores. The cut is
 * the newest or an older one, and several renderers write to the cache, some of them for older cuts.
 */
class CacheModelIT {
    private static final int STEPS = Integer.getInteger("steps", 70);

    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aCutReadsTheSameThroughTheCache(long seed) throws IOException {
        try (Stores second = new Stores()) {
            Run run = new Run(seed, second);
            for (int step = 0; step < STEPS; step++) {
                run.step();
            }
            assertThat(run.wholeFilesRead).isPositive();
            assertThat(run.partsOfFilesRead).isPositive();
        }
    }

    private static final class Run {
        final Random random;
        final TestTable table;
        final Stores stores = CATALOG.stores();
        final List<Stores> renderers;
        final List<Cut> cuts = new ArrayList<>();
        final List<String> history = new ArrayList<>();
        final List<Instant> times = new ArrayList<>();
        final Set<String> damaged = new HashSet<>();
        long nextId;
        int nextName;
        long wholeFilesRead;
        long partsOfFilesRead;

        Run(long seed, Stores second) {
            random = new Random(seed);
            table = CATALOG.create("model.seed" + seed, "a int", "b int", "c float", "d string");
            renderers = List.of(stores, second);
            cuts.add(table.cut());
        }

        void step() throws IOException {
            times.add(Instant.now());
            int choice = random.nextInt(20);
            if (choice < 7) {
                write(choice < 4 ? LOG : ROWS);
            } else if (choice < 11) {
                correct();
            } else if (choice < 14) {
                move();
            } else if (choice < 18) {
                alter();
            } else {
                damage();
            }
            cuts.add(table.cut());
            check(now());
            if (random.nextInt(4) > 0) {
                Table rendered = (random.nextInt(5) == 0 ? pick(cuts) : table.cut()).table();
                history.add("render " + rendered.changedAt());
                pick(renderers).cache(rendered).render(rendered);
            }
            check(random.nextBoolean() ? pick(cuts) : pick(cuts.subList(Math.max(0, cuts.size() - 3), cuts.size())));
            if (random.nextInt(4) == 0) {
                checkComplete((random.nextBoolean() ? pick(cuts) : now()).table());
            }
        }

        void write(String source) {
            long from = nextId;
            nextId += 1 + random.nextInt(150);
            history.add("write %d..%d to %s".formatted(from, nextId, source));
            table.put(source, from, nextId, id -> values());
        }

        void correct() {
            Table now = now().table();
            List<Row> rows = RowReader.concat(
                            TableScan.of(now).splits(stores, now.source(ROWS)).toList(),
                            split -> TableScan.of(now).read(stores, split))
                    .toList();
            if (!rows.isEmpty()) {
                Map<String, Object> key =
                        Map.of("id", Objects.requireNonNull(pick(rows).get(0)));
                Correction correction = random.nextInt(3) == 0
                        ? Correction.deletion(key)
                        : Correction.update(key, new HashMap<>(values()));
                history.add(correction.toString());
                table.correct(correction);
            }
        }

        /** Moves the older rows, so that a hand-off ends within cached files. */
        void move() {
            String from = random.nextBoolean() ? LOG : ROWS;
            String to = from.equals(LOG) && random.nextBoolean() ? ROWS : FILES;
            history.add("move %s to %s".formatted(from, to));
            table.moveOlder(from, to, pick(times.subList(Math.max(0, times.size() - 10), times.size())));
        }

        void alter() {
            List<Column> columns = columns();
            Column column = pick(columns);
            String type = column.type().toString();
            SchemaEdit edit = switch (random.nextInt(6)) {
                case 0 -> new SchemaEdit.Rename(column.name(), "n" + nextName++);
                case 1 -> columns.size() > 2 ? new SchemaEdit.Drop(column.name()) : add();
                case 2 ->
                    type.equals("int") || type.equals("float")
                            ? new SchemaEdit.Widen(
                                    column.name(), ColumnType.parse(type.equals("int") ? "long" : "double"))
                            : add();
                case 3 -> new SchemaEdit.Remap(column.name(), LOG, "other" + nextName++);
                case 4 -> new SchemaEdit.Remap(column.name(), ROWS, "other" + nextName++);
                default -> add();
            };
            history.add(edit.toString());
            table.alter(
                    edit instanceof SchemaEdit.Widen widen && type.equals("float")
                            ? widenKnowingly(column, widen)
                            : new SchemaEdit[] {edit});
        }

        /** The catalog widens a float that was remapped in a row store only if the same alter names that field again. */
        SchemaEdit[] widenKnowingly(Column column, SchemaEdit.Widen widen) {
            Stream<SchemaEdit> remapAgain = table.cut().table().source(ROWS).mapping().stream()
                    .filter(field ->
                            field.column() == column.id() && field.name().startsWith("other"))
                    .map(field -> new SchemaEdit.Remap(column.name(), ROWS, field.name()));
            return Stream.concat(remapAgain, Stream.of(widen)).toArray(SchemaEdit[]::new);
        }

        SchemaEdit add() {
            return new SchemaEdit.Add(
                    "n" + nextName++,
                    ColumnType.parse(pick(List.of("int", "float", "string"))),
                    random.nextInt(4) == 0);
        }

        void damage() throws IOException {
            List<Path> files = table.cacheFiles(random.nextInt(3) == 0 ? "indexes" : "files");
            for (Path file : files.subList(Math.max(0, files.size() - 1 - random.nextInt(3)), files.size())) {
                history.add("damage " + file.getFileName());
                byte[] bytes = Files.readAllBytes(file);
                if (random.nextBoolean()) {
                    Files.delete(file);
                } else {
                    bytes[random.nextInt(bytes.length)] ^= 1;
                    Files.write(file, bytes);
                    // Nothing checks a whole file before it is given to a reader of Iceberg.
                    damaged.add(file.toString());
                }
            }
        }

        void check(Cut cut) {
            TableScan all = TableScan.of(cut.table());
            List<Row> expected = all.rows(stores).toList();
            List<Split> splits = all.splitsThroughCache(stores)
                    .map(Wire::encode)
                    .map(Wire::decodeSplit)
                    .toList();
            for (Split split : splits) {
                if (split instanceof Split.OfCache cached) {
                    wholeFilesRead += cached.whole() ? 1 : 0;
                    partsOfFilesRead += cached.whole() ? 0 : 1;
                }
            }
            assertSame(
                    RowReader.concat(splits, split -> all.read(stores, split)).toList(), expected, cut.table());

            long least = random.nextLong(nextId + 1);
            String query =
                    "SELECT * FROM %s WHERE id >= %s".formatted(cut.table().name(), least);
            assertThat(CATALOG.engine().query(query, CutSource.of(cut)).toList().stream()
                            .map(Object::toString)
                            .sorted())
                    .as("%s at version %d, after %s", query, cut.version(), history)
                    .isEqualTo(expected.stream()
                            .filter(row -> (Long) Objects.requireNonNull(row.get(0)) >= least)
                            .map(row -> row.values().toString())
                            .sorted()
                            .toList());
        }

        /** Reads the files as a reader of Iceberg would: all of each, by the file store's field ids. */
        void checkComplete(Table cut) {
            try (Stores fresh = new Stores()) {
                List<CachedFile> files = fresh.cache(cut).complete(cut).files();
                if (files.stream().anyMatch(file -> damaged.contains(file.path()))) {
                    return;
                }
                List<Split> splits = new ArrayList<>(
                        TableScan.of(cut).splits(stores, cut.source(FILES)).toList());
                for (CachedFile file : files) {
                    assertThat(Path.of(file.path())).hasSize(file.bytes());
                    splits.add(new Split.OfFile(FILES, new DataFile(file.path(), file.rows(), file.bytes(), Map.of())));
                }
                TableScan all = TableScan.of(cut);
                assertSame(
                        RowReader.concat(splits, split -> all.read(stores, split))
                                .toList(),
                        all.rows(stores).toList(),
                        cut);
            }
        }

        void assertSame(List<Row> found, List<Row> expected, Table cut) {
            assertThat(texts(found))
                    .as("version %d, after %s", cut.changedAt(), history)
                    .isEqualTo(texts(expected));
        }

        static List<String> texts(List<Row> rows) {
            return rows.stream()
                    .map(row -> row.origin() + " " + row.values())
                    .sorted()
                    .toList();
        }

        Map<String, Object> values() {
            Map<String, Object> values = new HashMap<>();
            for (Column column : columns()) {
                values.put(
                        column.name(),
                        switch (column.type().kind()) {
                            case NESTED -> throw new AssertionError("expected a scalar");
                            case INT -> random.nextInt();
                            case LONG -> random.nextLong();
                            case FLOAT -> random.nextFloat();
                            case DOUBLE -> random.nextDouble();
                            case BOOLEAN, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, BINARY ->
                                "s" + random.nextInt(1000);
                        });
            }
            return values;
        }

        List<Column> columns() {
            return now().table().schema().columns().stream()
                    .filter(column -> !column.key())
                    .toList();
        }

        Cut now() {
            return cuts.get(cuts.size() - 1);
        }

        <T> T pick(List<T> items) {
            return items.get(random.nextInt(items.size()));
        }
    }
}
