package io.fedcat.stores.iceberg;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.parquet.FileField;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a long history costs. The metadata is real and says that each file has 200 MB, but the files are empty. It takes
 * minutes, so it runs only when asked for; journal/decisions/large-history.md has the command.
 */
class LargeHistoryMeasurement {
    private static final long FILE_BYTES = 200_000_000;
    private static final int COLUMNS = 12;
    private static final int MOVERS = 256;
    private static final int HAND_OFF_EVERY_MS = 30_000;

    /** Iceberg merges its manifests when it has 100, so this many folds include the slowest kind. */
    private static final int FOLDS = 110;

    /** Those of ten minutes. */
    private static final int RETAINED = 20;

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1000, 200_000})
    void foldingKeepsUp(int files) throws IOException {
        Fixture events = Fixture.of(SourceKind.FILES, directory.toString()).drop("note");
        for (int id = 2; id <= COLUMNS; id++) {
            events = events.add(id, "column" + id, "long");
        }
        History history = new History(events);
        for (int written = 0; written < files; written += 1000) {
            history.fold(List.of(history.imaginary(1000)));
        }
        Table table = events.table().with(events.source().with(history.newest()));
        report("\n%,d files, %.1f TB".formatted(files, files * FILE_BYTES / 1e12), "");
        report(
                "cut",
                "%d bytes as JSON, %d in binary"
                        .formatted(Json.write(table).length, CutPart.WHOLE.encode(table, table).length));
        report("list every file", millis(history::count) + " ms");
        assertThat(history.count()).isEqualTo(files);

        List<Long> foldMs = new ArrayList<>();
        for (int fold = 0; fold < FOLDS; fold++) {
            List<Manifest> manifests = new ArrayList<>();
            for (int mover = 0; mover < MOVERS; mover++) {
                manifests.add(history.imaginary(1));
            }
            foldMs.add(millis(() -> history.fold(manifests)));
        }
        foldMs.sort(null);
        report(
                "fold " + MOVERS + " manifests",
                "median %d ms, slowest %d ms".formatted(foldMs.get(FOLDS / 2), foldMs.get(FOLDS - 1)));
        history.fold(List.of(history.real(), history.real()));
        report("compact two files", millis(history::compact) + " ms");
        report("collect, first time", millis(history::collect) + " ms");
        report("collect again", millis(history::collect) + " ms");

        assertThat(history.count()).isEqualTo(files + FOLDS * MOVERS + 1);
        assertThat(foldMs.get(FOLDS - 1)).isLessThan(HAND_OFF_EVERY_MS);
    }

    private static long millis(Supplier<?> work) {
        long start = System.nanoTime();
        assertThat(work.get()).isNotNull();
        return (System.nanoTime() - start) / 1_000_000;
    }

    private static void report(String what, String figure) {
        System.out.printf("%-24s %s%n", what, figure);
    }

    private final class History {
        private final Fixture events;
        private final Layout layout;
        private final IcebergStore store;
        private final List<FileBounds> versions = new ArrayList<>(List.of(FileBounds.NONE));

        History(Fixture events) {
            Tenancy tenancy = Tenancy.of(events.table(), events.source());
            this.events = events;
            this.layout = new Layout(tenancy);
            this.store = new IcebergStore(tenancy, new LocalFileIO());
        }

        FileBounds newest() {
            return versions.get(versions.size() - 1);
        }

        Snapshot fold(List<Manifest> manifests) {
            FileBounds before = new FileBounds(newest().snapshot(), manifests);
            versions.set(versions.size() - 1, before);
            Snapshot folded = store.fold(2, events.all(), before);
            versions.add(bounds(folded));
            return folded;
        }

        Snapshot compact() {
            Snapshot compact =
                    store.compact(2, events.all(), fold(List.of()), 128 << 20).orElseThrow();
            versions.add(bounds(compact));
            return compact;
        }

        long collect() {
            List<FileBounds> retained = versions.subList(versions.size() - RETAINED, versions.size());
            return store.collect(events.retaining(2, List.of(), retained.toArray(FileBounds[]::new)));
        }

        long count() {
            return store.list(newest(), events.all()).count();
        }

        Manifest real() {
            Object[] values = new Object[COLUMNS];
            values[0] = random.nextLong();
            return store.write(1, events.all(), RowReader.of(List.of(Row.of(Origin.UNKNOWN, 0, values))))
                    .orElseThrow();
        }

        Manifest imaginary(int count) throws IOException {
            List<DataFile> files = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                files.add(DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(
                                Files.createFile(Path.of(layout.newDataFile(1))).toString())
                        .withFileSizeInBytes(FILE_BYTES)
                        .withMetrics(metrics())
                        .build());
            }
            return store.writeManifest(1, events.all(), files);
        }

        private Metrics metrics() {
            long rows = 2_000_000L + random.nextInt(100_000);
            Map<Integer, Long> values = new HashMap<>();
            Map<Integer, Long> nulls = new HashMap<>();
            Map<Integer, ByteBuffer> lower = new HashMap<>();
            Map<Integer, ByteBuffer> upper = new HashMap<>();
            for (FileField field : FileField.of(events.all()).subList(0, COLUMNS)) {
                values.put(field.id(), rows);
                nulls.put(field.id(), random.nextLong(rows));
                lower.put(
                        field.id(), Conversions.toByteBuffer(Types.LongType.get(), random.nextLong(Long.MIN_VALUE, 0)));
                upper.put(field.id(), Conversions.toByteBuffer(Types.LongType.get(), random.nextLong(Long.MAX_VALUE)));
            }
            return new Metrics(rows, null, values, nulls, null, lower, upper);
        }
    }
}
