package io.fedcat.workers.load;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Slices;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.AttachedRows;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.Stores;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.layout.Sorter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads, checks, sorts and encodes the rows of one commit into local files. That is most of a load's work, and it needs no claim. */
final class Staging implements AutoCloseable {
    /** Decoded. Usual rows then make a file of about the size that compaction aims at. */
    private static final long MOST_FILE_BYTES = 512 << 20;

    private static final long LEAST_FILE_BYTES = 8 << 20;

    private final Path directory;
    private final Table table;
    private final Projection columns;
    private final AttachedRows history;
    private final ParquetFiles parquet = ParquetFiles.load();

    Staging(Stores stores, Table table) throws IOException {
        this.history = AttachedRows.of(stores, table);
        this.table = table;
        this.columns = Projection.all(table, Editor.homeOf(table));
        this.directory = TemporaryDirectories.create("load").toRealPath();
    }

    /** Whether the files can be added to another version of the table. */
    boolean fits(Table later) {
        return later.id() == table.id()
                && later.schema().columns().equals(table.schema().columns())
                && Editor.homeOf(later).mapping().equals(Editor.homeOf(table).mapping());
    }

    /**
     * @param onProgress is told each share of the pieces' weight that is done
     * @return none without rows
     */
    List<DataFile> stage(List<LoadedFile.Piece> pieces, LongConsumer onProgress) {
        long weight = pieces.stream().mapToLong(LoadedFile.Piece::weight).sum();
        RowLayout layout = layout();
        if (layout == null) {
            return write(sharesOf(pieces, weight, onProgress));
        }
        try (Sorter sorter = new Sorter(layout, table.schema().columns())) {
            List<Supplier<BatchReader>> shares = sharesOf(pieces, weight, done -> onProgress.accept(done / 2));
            Load.THREADS.run(
                    shares.size(), share -> sorter.add(share, shares.get(share).get()));
            List<Supplier<BatchReader>> files = sorter.files(fileBytes(sorter.bytes()));
            return write(files.stream()
                    .<Supplier<BatchReader>>map(file ->
                            () -> reporting(file.get(), () -> onProgress.accept(weight / 2 / files.size())))
                    .toList());
        }
    }

    /** How the staged rows are arranged. */
    @Nullable
    RowLayout layout() {
        return table.schema().layout();
    }

    private List<Supplier<BatchReader>> sharesOf(List<LoadedFile.Piece> pieces, long weight, LongConsumer onProgress) {
        return Slices.of(pieces, LoadedFile.Piece::weight, fileBytes(weight)).stream()
                .<Supplier<BatchReader>>map(some -> () -> BatchReader.concat(some, piece -> rowsOf(piece, onProgress)))
                .toList();
    }

    private List<DataFile> write(List<Supplier<BatchReader>> files) {
        List<DataFile> staged = Load.THREADS
                .map(files.size(), file -> write(files.get(file).get()))
                .stream()
                .flatMap(List::stream)
                .toList();
        history.requireNone();
        return staged;
    }

    /** They make one file, unless a piece that could not be cut is far larger than planned. */
    private List<DataFile> write(BatchReader rows) {
        List<DataFile> files = new ArrayList<>();
        AtomicLong room = new AtomicLong();
        BatchReader counted = rows.map(batch -> {
            room.addAndGet(-batch.heapBytes());
            history.add(batch);
            return batch;
        });
        try (rows) {
            while (room.getAndSet(4 * MOST_FILE_BYTES) <= 0) {
                files.add(parquet.stage(directory, columns, () -> room.get() > 0 ? counted.next() : null));
            }
        }
        return files.stream().filter(file -> file.rows() > 0).toList();
    }

    /** A piece's weight is only roughly what its batches take, so the rest is reported at its end. */
    private BatchReader rowsOf(LoadedFile.Piece piece, LongConsumer onProgress) {
        AtomicLong left = new AtomicLong(piece.weight());
        return reporting(
                piece.rows(table.schema()).map(batch -> {
                    long done = Math.min(left.get(), batch.heapBytes() / 2);
                    left.addAndGet(-done);
                    onProgress.accept(done);
                    return batch;
                }),
                () -> onProgress.accept(left.get()));
    }

    private static BatchReader reporting(BatchReader rows, Runnable onEnd) {
        return BatchReader.closing(rows, () -> {
            rows.close();
            onEnd.run();
        });
    }

    /** Two files for each thread, so that they end at about the same time. */
    private static long fileBytes(long total) {
        return Math.max(LEAST_FILE_BYTES, Math.min(MOST_FILE_BYTES, total / (2L * Load.THREADS.count()) + 1));
    }

    @Override
    public void close() throws IOException {
        Disk.deleteTree(directory);
    }
}
