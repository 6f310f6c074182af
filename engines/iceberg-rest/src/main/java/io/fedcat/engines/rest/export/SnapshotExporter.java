package io.fedcat.engines.rest.export;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.FooterCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Presents a whole table of a cut as an ordinary Iceberg table with one snapshot. The snapshot lists the manifests of every
 * file store, or {@linkplain ServedManifest copies} of them, and one new manifest with the cached files that hold the rows of the logs and row stores.
 *
 * <p>An exporter serves one table, and one thread at a time.
 */
public final class SnapshotExporter {
    /**
     * With the value "allow", this header lets Trino and PyIceberg read a table in which a float is -0.0. It is off because Trino then loses such rows
     * in IN lists and joins. Turn it on if no query puts a float column in either. See journal/bugs/queries/trino-lost-a-float-that-was-negative-zero.md.
     */
    public static final String NEGATIVE_ZERO_HEADER = "fedcat-negative-zero";

    /** Up to this size, a file store's or a cache's files are copied so that no engine misreads them. Callers wait for that after each change of schema. */
    static final long MOST_COPIED_BYTES = Long.getLong("fedcat.front.copied-mib", 256) << 20;

    /** @param metadata completes once the snapshot's files are durable */
    private record Written(SnapshotContents contents, CompletableFuture<TableMetadata> metadata, String firstList) {}

    private final Dialect dialect;
    private final ContentsTracker tracker;
    private @Nullable Written last;

    /** The newest that is known to have been uploaded. */
    private volatile @Nullable Written durable;

    private @Nullable SnapshotWriter writer;

    public SnapshotExporter(Stores stores) {
        this(stores, Dialect.USUAL);
    }

    public SnapshotExporter(Stores stores, Dialect dialect) {
        this(stores, dialect, KnownManifests.NONE);
    }

    public SnapshotExporter(Stores stores, Dialect dialect, KnownManifests shared) {
        this(stores, dialect, MOST_COPIED_BYTES, shared);
    }

    SnapshotExporter(Stores stores, Dialect dialect, long mostCopiedBytes) {
        this(stores, dialect, mostCopiedBytes, KnownManifests.NONE);
    }

    private SnapshotExporter(Stores stores, Dialect dialect, long mostCopiedBytes, KnownManifests shared) {
        this.dialect = dialect;
        this.tracker =
                new ContentsTracker(stores, new ContentsFinder(stores, dialect.isPython(), mostCopiedBytes, shared));
    }

    /**
     * Writes the snapshot, whose id is the version at which the table last changed. Rows that are not cached yet are rendered.
     * An unchanged table gets its last snapshot again, if that is recent and its files are still there.
     *
     * @throws NotExportableException if no Iceberg snapshot can show the table's rows correctly
     * @throws StoreException if a store cannot be read or written
     */
    public TableMetadata export(Table table) {
        try {
            return export(table, OptionalLong.empty()).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /**
     * As {@link #export(Table)}, but it returns before the snapshot's files are durable, so that the next export can overlap with them.
     *
     * @param oldestHeld for a busy table, the oldest version that is pinned for as long as the cut. Its stores are then searched and
     *     checked in the background, and a snapshot costs only what has changed. It has exactly the cut's rows, but may show them where
     *     they were before a hand-off, or before a fold that came after that version.
     */
    public CompletableFuture<TableMetadata> export(Table table, OptionalLong oldestHeld) {
        if (last != null && last.metadata().isCompletedExceptionally()) {
            last = null;
            tracker.forget();
        }
        if (last != null && last.metadata().isDone()) {
            durable = last;
        }
        Written newest = oldestHeld.isPresent() ? extend(table, oldestHeld.getAsLong()) : null;
        if (newest == null) {
            durable = null;
            writer = null;
            newest = show(tracker.search(table, oldestHeld.isPresent()), false);
        }
        if (oldestHeld.isPresent()) {
            Written followed = newest;
            tracker.prepareNextBase(() -> isPresent(followed));
        }
        return newest.metadata();
    }

    /** It rises while a long search makes progress. Any thread may ask. */
    public long steps() {
        return tracker.steps();
    }

    /** Begins to fetch what a later export will need. Any thread may call it, also during an export. */
    public static void expect(Stores stores, Table table) {
        TableCache.homeOf(table).ifPresent(home -> stores.cache(table).expect(table));
        stores.deadRows().expect(table);
    }

    /** The same snapshot for a caller who has sent {@link #NEGATIVE_ZERO_HEADER}. Where that differs, it has a file of its own. */
    public static TableMetadata allowingNegativeZero(TableMetadata exported) {
        return ExportedMetadata.allowingNegativeZero(exported);
    }

    /** @param isExtended otherwise the last snapshot serves only if its files are still there */
    private Written show(SnapshotContents contents, boolean isExtended) {
        if (last == null || !showsTheSame(last.contents(), contents) || (!isExtended && !isPresent(last))) {
            last = write(contents);
        }
        return last;
    }

    private Written write(SnapshotContents contents) {
        if (writer == null || writer.age().compareTo(ContentsTracker.REUSABLE_FOR) > 0) {
            writer = new SnapshotWriter(contents.base().store(), tracker.uploads(), dialect);
        }
        Written written = new Written(contents, writer.write(contents), writer.firstList());
        var unused = written.metadata().thenRun(() -> durable = written);
        return written;
    }

    /** Whether the cache has gone since an earlier snapshot. It waits for no upload. */
    private CompletableFuture<Boolean> wasDeleted() {
        Written earlier = durable;
        return earlier == null
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.supplyAsync(() -> !isPresent(earlier), FooterCheck.READERS);
    }

    /**
     * Null if the stores must be searched. Finding the dead rows of new files takes a round trip, and mostly there are none. So the snapshot
     * may be uploaded meanwhile. If that guess was wrong, nobody learns its name.
     */
    private @Nullable Written extend(Table table, long oldestHeld) {
        // It is asked beside the heads and the uploads, so that it adds no round trip.
        CompletableFuture<Boolean> deleted = wasDeleted();
        List<Written> ahead = new ArrayList<>();
        SnapshotContents contents = tracker.extend(table, oldestHeld, guess -> ahead.add(write(guess)));
        if (contents == null) {
            return null;
        }
        if (!ahead.isEmpty() && ahead.get(0).contents().masks().equals(contents.masks())) {
            last = ahead.get(0);
        }
        Written shown = show(contents, true);
        return Futures.await(deleted) ? null : shown;
    }

    private static boolean showsTheSame(SnapshotContents written, SnapshotContents wanted) {
        return written.table().changedAt() == wanted.table().changedAt()
                && (written.base().tail() == null
                        ? written.base().age().compareTo(ContentsTracker.REUSABLE_FOR) < 0
                        : written.base().tail().equals(wanted.base().tail()))
                && written.base().manifests().equals(wanted.base().manifests())
                && Set.copyOf(written.cover().files())
                        .equals(Set.copyOf(wanted.cover().files()));
    }

    /** Anyone may delete the cache, and with it the files of a snapshot. */
    private static boolean isPresent(Written written) {
        return written.metadata().handle((metadata, failure) -> failure == null).join()
                && written.contents().base().store().cache().hasFile(Layout.nameOf(written.firstList()));
    }
}
