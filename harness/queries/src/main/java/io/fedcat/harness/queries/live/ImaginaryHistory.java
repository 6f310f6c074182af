package io.fedcat.harness.queries.live;

import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * A long history whose metadata is real, and whose files of 200 MB each do not exist, since planning opens no file. File 0 is the
 * oldest. Each file has the next part of a day, and the next ids, which are negative to keep them apart from the live events'.
 */
record ImaginaryHistory(Path dir, int files) {
    static final int FILES_PER_DAY = 200;

    private static final Instant LAST_DAY_ENDS = Instant.parse("2025-01-01T00:00:00Z");
    private static final Duration TIME_PER_FILE = Duration.ofDays(1).dividedBy(FILES_PER_DAY);
    private static final long ROWS_PER_FILE = 2_000_000;
    private static final int FILES_PER_FOLD = 1000;

    Instant startOf(int file) {
        return LAST_DAY_ENDS.minus(TIME_PER_FILE.multipliedBy(files - file));
    }

    long firstIdOf(int file) {
        return (file - files) * ROWS_PER_FILE;
    }

    /** It is about as long as the path of a real file. */
    String pathOf(int file) {
        return dir + "/data/" + file + "-" + new UUID(file * 0x9E3779B97F4A7C15L, file * 0xC2B2AE3D27D4EB4FL)
                + ".parquet";
    }

    /** Folds it into the table's empty file store a little at a time, as a folder would have, and commits the result. */
    void commit(WorkerContext context) throws IOException {
        try (Turn turn = Turn.await(context, LiveTable.FILES, ClaimKind.WRITE, LaneSet.NONE)) {
            Table table = turn.table();
            FileStore store = context.stores().files(table, table.source(LiveTable.FILES));
            Projection columns = Projection.all(table, table.source(LiveTable.FILES));
            Snapshot snapshot = null;
            for (int first = 0; first < files; first += FILES_PER_FOLD) {
                Manifest manifest = manifest(first, Math.min(files, first + FILES_PER_FOLD), columns);
                snapshot = store.fold(turn.token(), columns, new FileBounds(snapshot, List.of(manifest)));
            }
            Snapshot all = Objects.requireNonNull(snapshot);
            Fold fold = new Fold(
                    table.name(),
                    LiveTable.FILES,
                    turn.token(),
                    table.schema().id(),
                    null,
                    List.of(),
                    all.id(),
                    all.metadata());
            turn.commit(List.of(fold), 0, "history").ifPresent(refusal -> {
                throw new IllegalStateException(refusal.toString());
            });
        }
    }

    private Manifest manifest(int from, int to, Projection columns) throws IOException {
        String path = dir.resolve(from + ".avro").toString();
        try (ManifestWriter<DataFile> manifest = ManifestFiles.write(
                2, PartitionSpec.unpartitioned(), org.apache.iceberg.Files.localOutput(path), null)) {
            for (int file = from; file < to; file++) {
                manifest.add(DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(pathOf(file))
                        .withFileSizeInBytes(200_000_000)
                        .withMetrics(metrics(file, columns))
                        .build());
            }
        }
        return new Manifest(path, (to - from) * ROWS_PER_FILE, columns.schemaId());
    }

    private Metrics metrics(int file, Projection columns) {
        List<List<ByteBuffer>> bounds = List.of(
                List.of(bound(firstIdOf(file)), bound(firstIdOf(file + 1) - 1)),
                List.of(bound(file % 1000), bound(9_999_999 - file % 1000)),
                List.of(
                        bound(DateTimeUtil.microsFromInstant(startOf(file))),
                        bound(DateTimeUtil.microsFromInstant(startOf(file + 1)) - 1)),
                List.of(bound("arrived"), bound("loaded")),
                List.of(bound("Busan"), bound("Valencia")));
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (int i = 0; i < bounds.size(); i++) {
            int field = Integer.parseInt(columns.fields().get(i).name());
            values.put(field, ROWS_PER_FILE);
            nulls.put(field, 0L);
            lower.put(field, bounds.get(i).get(0));
            upper.put(field, bounds.get(i).get(1));
        }
        return new Metrics(ROWS_PER_FILE, null, values, nulls, null, lower, upper);
    }

    private static ByteBuffer bound(long value) {
        return Conversions.toByteBuffer(Types.LongType.get(), value);
    }

    private static ByteBuffer bound(String value) {
        return Conversions.toByteBuffer(Types.StringType.get(), value);
    }
}
