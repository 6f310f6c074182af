package io.fedcat.engines.rest.export;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.FooterCheck;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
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
    private static final System.Logger LOG = System.getLogger(SnapshotExporter.class.getName());

    /**
     * How long after an export began it may still be given to a new cut of the unchanged table. The collector's grace covers
     * this time and the cache's own lease.
     */
    private static final Duration REUSABLE_FOR = Duration.ofSeconds(10);

    /**
     * With the value "allow", this header lets Trino and PyIceberg read a table in which a float is -0.0. It is off because Trino then loses such rows
     * in IN lists and joins. Turn it on if no query puts a float column in either. See journal/bugs/queries/trino-lost-a-float-that-was-negative-zero.md.
     */
    public static final String NEGATIVE_ZERO_HEADER = "fedcat-negative-zero";

    /** Up to this size, a file store's or a cache's files are copied so that no engine misreads them. Callers wait for that after each change of schema. */
    private static final long MOST_COPIED_BYTES = Long.getLong("fedcat.front.copied-mib", 256) << 20;

    /** A new base means a new snapshot. Until the old one is this old, it waits for a change that needs a new snapshot anyway. */
    private static final Duration BASE_OVERDUE_AFTER = Duration.ofSeconds(3);

    /** @param metadata completes once the snapshot's files are durable */
    private record Written(SnapshotContents contents, CompletableFuture<TableMetadata> metadata, String firstList) {}

    private final Stores stores;
    private final Dialect dialect;
    private final ContentsFinder finder;
    private final NextBase nextBase;
    private @Nullable Written last;

    /** The newest that is known to have been uploaded. */
    private volatile @Nullable Written durable;

    /** Those of the newest cut. They may have a later base than the last snapshot, if that shows the same files. */
    private @Nullable SnapshotContents current;

    private @Nullable Uploads uploads;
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
        this.stores = stores;
        this.finder = new ContentsFinder(stores, dialect.isPython(), mostCopiedBytes, shared);
        this.nextBase = new NextBase(stores, finder);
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
            current = null;
        }
        if (last != null && last.metadata().isDone()) {
            durable = last;
        }
        SnapshotContents known = current;
        boolean mayExtend =
                known != null && oldestHeld.isPresent() && known.base().tail() == null;
        // It is asked beside the heads and the uploads, so that it adds no round trip.
        CompletableFuture<Boolean> deleted = mayExtend ? wasDeleted() : CompletableFuture.completedFuture(false);
        SnapshotContents extended = known != null && mayExtend ? extend(known, table, oldestHeld.getAsLong()) : null;
        Written newest = extended == null ? null : show(extended, true);
        if (newest == null || Futures.await(deleted)) {
            newest = show(findAnew(table, oldestHeld.isPresent()), false);
        }
        if (oldestHeld.isPresent()) {
            Written followed = newest;
            nextBase.follow(Objects.requireNonNull(current), () -> isPresent(followed));
        }
        return newest.metadata();
    }

    /** Begins to fetch what a later export will need. Any thread may call it, also during an export. */
    public void expect(Table table) {
        TableCache.homeOf(table).ifPresent(home -> stores.cache(table).expect(table));
        stores.deadRows().expect(table);
    }

    /** The same snapshot for a caller who has sent {@link #NEGATIVE_ZERO_HEADER}. Where that differs, it has a file of its own. */
    public static TableMetadata allowingNegativeZero(TableMetadata exported) {
        return ExportedMetadata.allowingNegativeZero(exported);
    }

    /** @param isExtended otherwise the last snapshot serves only if its files are still there */
    private Written show(SnapshotContents contents, boolean isExtended) {
        current = contents;
        if (last == null || !showsTheSame(last.contents(), contents) || (!isExtended && !isPresent(last))) {
            last = write(contents);
        }
        return last;
    }

    private Written write(SnapshotContents contents) {
        if (writer == null || writer.age().compareTo(REUSABLE_FOR) > 0) {
            writer = new SnapshotWriter(contents.base().store(), Objects.requireNonNull(uploads), dialect);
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

    private SnapshotContents findAnew(Table table, boolean isBusy) {
        durable = null;
        current = null;
        nextBase.abandon();
        SnapshotContents found = finder.find(table, List.of(), isBusy);
        uploads = new Uploads(found.base().store().io());
        writer = null;
        return found;
    }

    /** Null if the stores must be searched. */
    private @Nullable SnapshotContents extend(SnapshotContents known, Table table, long oldestHeld) {
        if (nextBase.hasFailed() || !RowsKept.onlyBoundsAdvanced(known.table(), table)) {
            return null;
        }
        boolean urgently = known.base().age().compareTo(BASE_OVERDUE_AFTER) > 0
                || !RowsKept.filesStay(known.base().table(), table, oldestHeld);
        boolean changed = known.table().changedAt() != table.changedAt();
        SnapshotContents from =
                changed || urgently ? nextBase.take(known, urgently).orElse(known) : known;
        if (from.base().age().compareTo(REUSABLE_FOR) > 0
                || !RowsKept.filesStay(from.base().table(), table, oldestHeld)
                || !from.base().misfits().isEmpty()) {
            return null;
        }
        if (from.table().changedAt() == table.changedAt() && !changed) {
            return from;
        }
        try {
            stores.deadRows().expect(table);
            SnapshotContents extended = from.withNoNewDeaths(table, stores, Objects.requireNonNull(uploads));
            if (RowsKept.allWentToFiles(known.table(), table, extended.cover())) {
                return withDeaths(extended, from, mayWriteAhead(known.table(), table));
            }
            LOG.log(System.Logger.Level.DEBUG, () -> "Could not tell where the rows of " + table.name() + " went");
        } catch (StoreException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Could not extend the snapshot of " + table.name(), e);
        }
        return null;
    }

    /**
     * Finding the dead rows of new files takes a round trip, and mostly there are none. So the snapshot may be uploaded meanwhile. If that
     * guess was wrong, nobody learns its name.
     */
    private SnapshotContents withDeaths(SnapshotContents guess, SnapshotContents from, boolean writesAhead) {
        if (guess.table().edits().dead().isEmpty()
                && from.table().edits().dead().isEmpty()) {
            return guess;
        }
        CompletableFuture<Void> dataFiles = Objects.requireNonNull(uploads)
                .durable(guess.written().stream().map(piece -> piece.file().path()));
        Written ahead = writesAhead ? write(guess) : null;
        Futures.await(dataFiles);
        SnapshotContents found = guess.withDeathsSince(from, stores);
        if (ahead != null && found.masks().equals(guess.masks())) {
            last = ahead;
        }
        return found;
    }

    /** Whether at most bad records have died between two cuts. Hardly any file has one of those. */
    private static boolean mayWriteAhead(Table earlier, Table later) {
        return !later.keyed()
                && later.edits().dead().stream()
                        .allMatch(file ->
                                file.wasScreened() || earlier.edits().dead().contains(file));
    }

    private static boolean showsTheSame(SnapshotContents written, SnapshotContents wanted) {
        return written.table().changedAt() == wanted.table().changedAt()
                && (written.base().tail() == null
                        ? written.base().age().compareTo(REUSABLE_FOR) < 0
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
