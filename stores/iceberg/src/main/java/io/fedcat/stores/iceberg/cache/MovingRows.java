package io.fedcat.stores.iceberg.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.util.Slices;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.cached.Voucher;
import io.fedcat.stores.parquet.CachedRows;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.SignedFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileIO;

/**
 * Gives a hand-off the rows of {@link MovingFile}s: from the file if it has the right voucher, and else from their store. It throws a
 * {@link DamagedCacheException} if the file is gone or damaged, or is listed with a record that cannot be read.
 */
public record MovingRows(FileIO io, Signers signers, List<FileField> fields) {
    /** Files of over half this size are never compacted by a folder with its default target. */
    private static final long MERGED_BYTES = 144 << 20;

    /** Corrections may have outdated all of a row store's files, and one thread reads too slowly from a busy one. */
    private static final long BYTES_OF_A_ROW_STORE = 32 << 20;

    private static final StoreThreads WRITERS = new StoreThreads("hand-off-writer", 3);

    public List<org.apache.iceberg.DataFile> write(List<MovingFile> files, Supplier<String> newPath) {
        boolean ofRowStore = files.stream().anyMatch(MovingFile::isOfRowStore);
        List<List<MovingFile>> slices =
                Slices.of(files, moving -> moving.file().bytes(), ofRowStore ? BYTES_OF_A_ROW_STORE : MERGED_BYTES);
        AtomicBoolean failed = new AtomicBoolean();
        List<Optional<org.apache.iceberg.DataFile>> written = WRITERS.map(slices, slice -> {
            try {
                return failed.get() ? Optional.empty() : write(newPath.get(), slice);
            } catch (RuntimeException e) {
                failed.set(true);
                throw e;
            }
        });
        return written.stream().flatMap(Optional::stream).toList();
    }

    /** Writes one file, unless there is no row. */
    private Optional<org.apache.iceberg.DataFile> write(String path, List<MovingFile> files) {
        try (Draft draft = new Draft(io, fields, path)) {
            files.forEach(file -> add(file, draft));
            return draft.finish().recordCount() == 0 ? Optional.empty() : Optional.of(draft.save());
        }
    }

    BatchReader read(MovingFile moving) {
        Optional<SignedFile> signed = open(moving);
        return signed.isPresent() ? guarded(moving, signed.get()::rows, MissingDataException.class) : fromStore(moving);
    }

    private void add(MovingFile moving, Draft draft) {
        CachedFile file = moving.file();

        Optional<SignedFile> signed = open(moving);
        if (signed.isPresent()) {
            try (SignedFile rows = signed.get()) {
                CachedRows.copying(io, file, fields, () -> rows.addTo(draft));
            }
            return;
        }
        try (BatchReader rows = fromStore(moving)) {
            draft.addAll(rows);
        }
    }

    private Optional<SignedFile> open(MovingFile moving) {
        return blaming(
                moving,
                MissingDataException.class,
                () -> SignedFile.open(
                        io,
                        moving.file().listed(),
                        fields,
                        signers,
                        statement -> moving.accepts(
                                Voucher.decode(statement, moving.file().rows()))));
    }

    private static BatchReader fromStore(MovingFile moving) {
        return guarded(moving, moving::readFromStore, RecordFailure.class);
    }

    private static BatchReader guarded(MovingFile moving, Supplier<BatchReader> open, Class<?> filesFault) {
        BatchReader rows = blaming(moving, filesFault, open);
        return BatchReader.closing(
                () -> blaming(moving, filesFault, () -> Optional.ofNullable(rows.next()))
                        .orElse(null),
                rows::close);
    }

    private static <T> T blaming(MovingFile moving, Class<?> filesFault, Supplier<T> work) {
        try {
            return work.get();
        } catch (StoreException e) {
            throw filesFault.isInstance(e) ? new DamagedCacheException(moving.file(), e) : e;
        }
    }
}
