package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.queries.rig.Mix;
import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.KilledRows;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;

/** Gives the new table its {@link History}. The files are made by the product's own writer, so they are what a mover would leave. */
final class HistoryWriter {
    private static final String FILES = "files";

    /** What a folder's merges aim at. */
    private static final int FILES_IN_A_MANIFEST = 8000;

    /** A file's name ends with the length and the checksum of its tail, which is its footer and its parts' checksums. */
    private static final Pattern TAIL = Pattern.compile("crc32c-([0-9]+)-");

    private final History history;
    private final S3FileIO bucket;
    private final String location;
    private final PaddedFiles padded;
    private final WorkerContext context;
    private final Table table;
    private final Projection columns;
    private final FileIO scratch = new InMemoryFileIO();

    HistoryWriter(
            History history, S3FileIO bucket, String location, PaddedFiles padded, WorkerContext context, Table table) {
        this.history = history;
        this.bucket = bucket;
        this.location = location;
        this.padded = padded;
        this.context = context;
        this.table = table;
        this.columns = Projection.all(table, table.source(FILES));
    }

    /** Writes the attached files as somebody else's table, and returns its metadata file. */
    String writeOwnersTable(List<Event.Column> fields) {
        String home = location + "/owner";
        OwnersTable owner = new OwnersTable(bucket, home, fields);
        for (int first = 0; first < history.attached(); first += FILES_IN_A_MANIFEST) {
            owner.append(write(first, history.attached(), file -> home + "/data/part-" + file, false));
        }
        return owner.save();
    }

    /** Folds the own files into the table's file store, and deletes the dead rows. */
    void writeOwnFiles(FedcatClient catalog) throws IOException {
        // The token 1 has ended before any table exists.
        String data = "%s/fedcat/%s/data/t1-"
                .formatted(
                        table.source(FILES).location(),
                        Tenancy.of(table, table.source(FILES)).directoryName());
        try (Turn turn = Turn.await(context, FILES, ClaimKind.WRITE, LaneSet.NONE)) {
            FileStore store = context.stores().files(table, table.source(FILES));
            Snapshot snapshot = null;
            for (int first = history.attached(); first < history.files(); first += FILES_IN_A_MANIFEST) {
                Manifest manifest = manifest(
                        first,
                        write(
                                first,
                                history.files(),
                                file -> data + HexFormat.of().toHexDigits(Mix.of(file)),
                                true));
                snapshot = store.fold(turn.token(), columns, new FileBounds(snapshot, List.of(manifest)));
            }
            Snapshot all = Objects.requireNonNull(snapshot);
            Fold fold = new Fold(
                    table.name(), FILES, turn.token(), table.schema().id(), null, List.of(), all.id(), all.metadata());
            turn.commit(List.of(fold), 0, "history").ifPresent(refusal -> {
                throw new IllegalStateException(refusal.toString());
            });
        }
        new Editor(context).apply(() -> {
            PinnedCut cut = catalog.cut(table.name()).join();
            RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
            IntStream.range(0, history.dead())
                    .forEach(death ->
                            changes.kill(history.origin(history.fileOfDeath(death), history.rowOfDeath(death))));
            RowChanges killing = changes.build();
            // A statement too stores where its rows were, among the files that it has read.
            Set<String> read = IntStream.range(0, history.dead())
                    .mapToObj(death -> data + HexFormat.of().toHexDigits(Mix.of(history.fileOfDeath(death))))
                    .collect(Collectors.toSet());
            KilledRows.note(
                    context.stores(),
                    killing,
                    source -> TableScan.of(cut.table())
                            .splits(context.stores(), source)
                            .filter(split -> source.name().equals(FILES)
                                    && read.contains(
                                            ((Split.OfFile) split).file().path().substring(0, data.length() + 16))));
            return killing;
        });
    }

    private Manifest manifest(int first, List<DataFile> files) throws IOException {
        String path = location + "/setup/" + first + ".avro";
        try (ManifestWriter<DataFile> manifest =
                ManifestFiles.write(2, PartitionSpec.unpartitioned(), bucket.newOutputFile(path), null)) {
            files.forEach(manifest::add);
        }
        return new Manifest(path, (long) files.size() * History.ROWS, columns.schemaId());
    }

    /** One manifest's files. */
    private List<DataFile> write(int first, int end, IntFunction<String> stem, boolean isOwn) {
        return IntStream.range(first, Math.min(end, first + FILES_IN_A_MANIFEST))
                .parallel()
                .mapToObj(file -> write(file, stem.apply(file) + ".parquet", isOwn))
                .toList();
    }

    /** @param isOwn whether its name gets the product's notes */
    private DataFile write(int file, String location, boolean isOwn) {
        try (Draft draft = new Draft(scratch, FileField.of(columns), location)) {
            draft.addAll(rowsOf(file));
            DataFile small = draft.save();
            String path = isOwn ? small.location() : location;
            int tail = Integer.parseInt(TAIL.matcher(small.location())
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group(1));
            try (InputStream in = scratch.newInputFile(small.location()).newStream()) {
                padded.add(path, in.readAllBytes(), tail);
            }
            scratch.deleteFile(small.location());
            return DataFiles.builder(PartitionSpec.unpartitioned())
                    .copy(small)
                    .withPath(path)
                    .withFileSizeInBytes(small.fileSizeInBytes() + PaddedFiles.PADDING)
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private BatchReader rowsOf(int file) {
        Iterator<Integer> rows = IntStream.range(0, History.ROWS).iterator();
        return BatchReader.of(
                columns.columns().stream().map(column -> column.type()).toList(), History.ROWS, batch -> {
                    if (!rows.hasNext()) {
                        return false;
                    }
                    int row = rows.next();
                    Object[] values = IntStream.range(0, columns.columns().size())
                            .mapToObj(history.event(file, row)::get)
                            .toArray();
                    batch.add(Row.of(history.origin(file, row), row, values));
                    return true;
                });
    }
}
