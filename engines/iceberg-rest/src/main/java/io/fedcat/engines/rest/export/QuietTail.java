package io.fedcat.engines.rest.export;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.ShortTail;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.parquet.FooterCheck;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@link ShortTail} of a table that is loaded now and then. One thread at a time may use it. */
final class QuietTail {
    private static final System.Logger LOG = System.getLogger(QuietTail.class.getName());

    /** @param beganAtNanos before its files were written */
    record Written(long changedAt, Cover cover, Uploads files, long beganAtNanos) {}

    private @Nullable Written last;

    /** It is empty if the table's cache must be used, which also explains a failure, and gets past a misfit or a log that is down. */
    Optional<Written> of(Stores stores, Table table, IcebergStore store) {
        if (last != null && !serves(last, table, store)) {
            last = null;
        }
        if (last == null && ShortTail.isOf(table)) {
            long began = System.nanoTime();
            Uploads uploads = new Uploads(store.io());
            try {
                Cover cover =
                        ShortTail.write(stores, table, store.icebergCache().through(uploads));
                last = new Written(table.changedAt(), cover, uploads, began);
            } catch (StoreException e) {
                LOG.log(System.Logger.Level.DEBUG, () -> "Could not read the newest rows of " + table.name(), e);
            }
        }
        return Optional.ofNullable(last);
    }

    private static boolean serves(Written tail, Table table, IcebergStore store) {
        if (tail.changedAt != table.changedAt()
                || System.nanoTime() - tail.beganAtNanos > ShortTail.USABLE_FOR.toNanos()
                || tail.files.durable().isCompletedExceptionally()) {
            return false;
        }
        try {
            if (tail.files.durable().isDone()) {
                for (CachedFile file : tail.cover.files()) {
                    FooterCheck.requireSound(store.io().newInputFile(file.path(), file.bytes()));
                }
            }
            return true;
        } catch (StoreException goneOrDamaged) {
            return false;
        }
    }
}
