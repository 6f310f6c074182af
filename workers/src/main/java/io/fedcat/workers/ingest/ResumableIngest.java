package io.fedcat.workers.ingest;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Ingests a whole input so that it can be repeated after any failure, a kill included, without doubling a row.
 *
 * <p>It keeps a checkpoint file, which is named after the table and the input's first batch and is deleted on success. A later
 * run with the same first batch finds the file. It checks that the input is the same as far as the failed run got, and that the
 * source has not given up rows since, and goes on from there. An instance is for one run.
 */
public final class ResumableIngest {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private final boolean intoRowStore;
    private final Path directory;
    private final MessageDigest sha256;

    private @Nullable IngestTarget target;
    private String digest;
    private long rowsRead;
    private long rowsDone;
    private long rowsFound;
    private boolean resumable;

    /** @param directory where checkpoints are kept */
    public ResumableIngest(WorkerContext context, String source, Path directory) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
        this.directory = directory;
        Table table = catalog.table();
        this.intoRowStore = table.source(source).kind() == SourceKind.ROWS;
        this.digest = table.catalogId() + "-" + table.id();
        try {
            this.sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }

    /**
     * Writes the batches that no earlier run has written, and returns once every later cut shows all of them.
     *
     * @param batches none is empty, and every run must divide its input in the same way
     * @param skipped how many rows of the input come before the first batch
     * @param progress is told {@link #rowsDone} after each batch but the last
     * @param report tells the user that all rows are written, and returns whether that succeeded. If not, the checkpoint
     *     stays, because the user will take the run for a failure and repeat it.
     */
    public void run(
            Iterator<? extends List<? extends Map<String, ?>>> batches,
            long skipped,
            LongConsumer progress,
            BooleanSupplier report)
            throws IOException {
        rowsRead = skipped;
        if (!batches.hasNext()) {
            // An empty input has no checkpoint to keep.
            var unused = report.getAsBoolean();
            return;
        }
        List<? extends Map<String, ?>> batch = read(batches);
        try (CheckpointFile file = new CheckpointFile(directory, digest)) {
            Optional<Checkpoint> earlier = file.found();
            if (earlier.isPresent()) {
                while (rowsRead < earlier.get().lastRow() && batches.hasNext()) {
                    batch = read(batches);
                }
                resume(file, earlier.get(), batch, skipped);
            } else {
                begin(file, batch);
            }
            rowsDone = rowsRead - skipped;
            while (batches.hasNext()) {
                progress.accept(rowsDone);
                begin(file, read(batches));
                rowsDone = rowsRead - skipped;
            }
            if (report.getAsBoolean()) {
                file.clear();
            }
        }
    }

    /** How many rows are known to be written, by this run or an earlier one. It is valid after a failure too. */
    public long rowsDone() {
        return rowsDone;
    }

    /** Whether this run recorded a checkpoint, from which the next run will go on. */
    public boolean isResumable() {
        return resumable;
    }

    /** How many of the rows an earlier run had written. */
    public long rowsFound() {
        return rowsFound;
    }

    private List<? extends Map<String, ?>> read(Iterator<? extends List<? extends Map<String, ?>>> batches) {
        List<? extends Map<String, ?>> batch = batches.next();
        sha256.update(digest.getBytes(StandardCharsets.UTF_8));
        batch.forEach(row -> sha256.update(new TreeMap<>(row).toString().getBytes(StandardCharsets.UTF_8)));
        digest = HexFormat.of().formatHex(sha256.digest());
        rowsRead += batch.size();
        return batch;
    }

    private void begin(CheckpointFile file, List<? extends Map<String, ?>> batch) {
        ingester(file, batch).write(batch, () -> record(file, beforeAppend()));
        record(file, written());
    }

    private void resume(CheckpointFile file, Checkpoint earlier, List<? extends Map<String, ?>> batch, long skipped) {
        if (!earlier.digest().equals(digest)) {
            throw new StoreException(
                    ("an ingest that began with the same rows failed at row %d or soon after, but this input differs"
                                    + " before that row. Delete %s, and use --skip for the rows that are not to be ingested again")
                            .formatted(earlier.lastRow(), file.path()));
        }
        Table table = catalog.table();
        Source now = table.source(source);
        earlier.target().changeIn(table, now, context.stores()).ifPresent(change -> {
            throw new StoreException(
                    ("an earlier ingest of this input wrote up to row %d, but %s. Query the table for those rows, delete %s,"
                                    + " and ingest the rows that it lacks. --skip leaves out the first rows of an input")
                            .formatted(earlier.lastRow(), change, file.path()));
        });
        target = earlier.target();
        rowsFound = rowsRead - skipped;
        if (earlier.written()) {
            return;
        }
        List<? extends Map<String, ?>> rest;
        try {
            rest = new InterruptedBatch(context, table, now, earlier).unwritten(batch);
        } catch (MissingDataException e) {
            long before = rowsRead - batch.size();
            throw new StoreException(
                    ("an earlier ingest wrote the first %d rows, and '%s' can no longer tell whether it wrote those up to row %d."
                                    + " Query the table for them, delete %s, and go on with --skip")
                            .formatted(before, source, rowsRead, file.path()),
                    e);
        }
        rowsFound -= rest.size();
        // The log's earlier checkpoint stays, since it also covers the records that were found.
        Ingester ingester = ingester(file, rest);
        ingester.write(rest);
        if (!intoRowStore) {
            ingester.awaitAllPublished();
        }
        record(file, written());
    }

    private Ingester ingester(CheckpointFile file, List<?> rows) {
        WorkerContext recording = context.withListener(event -> {
            if (intoRowStore && event.step() == Step.STAGED) {
                record(file, beforeCommit(event));
            }
            context.listener().on(event);
        });
        return new Ingester(recording, source, rowsRead - rows.size());
    }

    private void record(CheckpointFile file, Checkpoint checkpoint) {
        file.append(checkpoint);
        resumable = true;
    }

    private Checkpoint beforeAppend() {
        Table table = catalog.table();
        Source log = table.source(source);
        return new Checkpoint(
                target(table, 0),
                rowsRead,
                digest,
                false,
                context.stores().log(table, log).ends(log.lanes().count()),
                0,
                0);
    }

    /** A revision that equals its token identifies the commit: see {@link io.fedcat.model.table.LaneBounds#revisionAfter}. */
    private Checkpoint beforeCommit(Event staged) {
        int lane = staged.lanes().runs().get(0).first();
        Table table = catalog.table();
        boolean unique = table.source(source).lanes().revision().get(lane) < staged.token();
        return new Checkpoint(
                target(table, staged.token()),
                rowsRead,
                digest,
                false,
                LaneVector.EMPTY,
                lane,
                unique ? staged.token() : 0);
    }

    private Checkpoint written() {
        return Checkpoint.written(Objects.requireNonNull(target), rowsRead, digest);
    }

    /** The first checkpoint fixes the target, so that a loss while the ingest runs also counts as a change. */
    private IngestTarget target(Table table, long token) {
        if (target == null) {
            target = new IngestTarget(source, table.schema().id(), token);
        }
        return target;
    }
}
