package io.fedcat.cli.pipeline;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.FedcatProcess;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The peak memory of {@code fedcat sql} over many small Parquet files, of which it can skip none. */
class ManyFilesMeasurement {
    private static final TableName TABLE = TableName.parse("many.files");
    private static final String SOURCE = "files";
    private static final int ROWS_PER_FILE = 10;
    private static final int FILES_PER_FOLD = 1000;

    @ParameterizedTest
    @ValueSource(ints = {1000, 20_000, 60_000, 200_000})
    void measure(int files, @TempDir Path dir) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.in(dir.resolve("cluster")).nodes(1).start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            CreateTable create = new CreateTable(
                    TABLE,
                    List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                    List.of(SourceSpec.files(SOURCE, dir.resolve(SOURCE).toString())));
            client.submit(Commit.of("test", create)).join().orThrow();
            fill(WorkerContext.of(client, stores, TABLE, "test"), files);

            long start = System.nanoTime();
            // The line is split at spaces, so the query has none.
            String line = "sql --csv --threads 4 SELECT(sum(id))FROM/**/" + TABLE;
            try (FedcatProcess query = new FedcatProcess(cluster, line, "-Xmx96m", "-XX:+UseSerialGC")) {
                long peakKb = 0;
                while (query.handle().isAlive()) {
                    peakKb = Math.max(peakKb, Memory.peakResidentKb(query.handle()));
                    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                }
                System.out.printf(
                        "%,d files: %,d MB at the peak, %,d ms%n",
                        files,
                        peakKb / 1000,
                        Duration.ofNanos(System.nanoTime() - start).toMillis());
                assertThat(query.output().lines()).contains(Long.toString((long) files * ROWS_PER_FILE));
            }
        }
    }

    /** Commits a snapshot of that many files. */
    private static void fill(WorkerContext context, int files) throws IOException {
        try (Turn turn = Turn.await(context, SOURCE, ClaimKind.WRITE, LaneSet.NONE)) {
            Table table = turn.table();
            FileStore store = context.stores().files(table, table.source(SOURCE));
            Projection columns = Projection.all(table, table.source(SOURCE));
            Snapshot snapshot = null;
            for (int folded = 0; folded < files; folded += FILES_PER_FOLD) {
                Manifest manifest = linksToOneFile(store, turn.token(), columns);
                snapshot = store.fold(turn.token(), columns, new FileBounds(snapshot, List.of(manifest)));
            }
            Snapshot all = requireNonNull(snapshot);
            Fold fold = new Fold(
                    TABLE, SOURCE, turn.token(), table.schema().id(), null, List.of(), all.id(), all.metadata());
            assertThat(turn.commit(List.of(fold), 0, "")).isEmpty();
        }
    }

    /** Writes a file, and a manifest of hard links to it whose names are as long as its own. */
    private static Manifest linksToOneFile(FileStore store, long token, Projection columns) throws IOException {
        List<Row> rows = LongStream.range(0, ROWS_PER_FILE)
                .mapToObj(position -> Row.of(Origin.UNKNOWN, position, 1L))
                .toList();
        Manifest one = store.write(token, columns, RowReader.of(rows)).orElseThrow();
        Path file = Path.of(store.list(new FileBounds(null, List.of(one)), columns)
                .toList()
                .get(0)
                .path());
        String path = file + ".avro";
        try (ManifestWriter<DataFile> manifest = ManifestFiles.write(
                2, PartitionSpec.unpartitioned(), org.apache.iceberg.Files.localOutput(path), null)) {
            for (int i = 0; i < FILES_PER_FOLD; i++) {
                String name = file.getFileName().toString().replaceFirst("-...", "-%03d".formatted(i));
                Path link = file.resolveSibling(name.replaceFirst("^t", "l"));
                manifest.add(DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(Files.createLink(link, file).toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(ROWS_PER_FILE)
                        .build());
            }
        }
        return new Manifest(path, (long) FILES_PER_FOLD * ROWS_PER_FILE, columns.schemaId());
    }
}
