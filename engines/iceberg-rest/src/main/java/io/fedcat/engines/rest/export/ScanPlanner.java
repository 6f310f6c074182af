package io.fedcat.engines.rest.export;

import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.util.OptionalLong;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** What {@link SnapshotExporter} is to other callers, for those who let the front plan their scans. One thread at a time may use it. */
public final class ScanPlanner {
    private final Stores stores;
    private final Dialect dialect;
    private final ContentsTracker tracker;

    private @Nullable Plannable last;
    private long deletesBeganAtNanos;

    public ScanPlanner(Stores stores, Dialect dialect, KnownManifests shared) {
        this.stores = stores;
        this.dialect = dialect;
        this.tracker = new ContentsTracker(
                stores, new ContentsFinder(stores, false, SnapshotExporter.MOST_COPIED_BYTES, shared));
    }

    /** What a caller gets when it loads the table. Its store is not asked. */
    public static TableMetadata describe(Stores stores, Table table, Dialect dialect) {
        Source home = ContentsFinder.homeOf(table);
        return ExportedMetadata.withoutManifests(
                ContentsFinder.open(stores, table, home),
                table,
                ContentsFinder.schemaOf(Projection.all(table, home)),
                dialect);
    }

    /** It rises while a long search makes progress. Any thread may ask. */
    public long steps() {
        return tracker.steps();
    }

    /** @param oldestHeld as in {@link SnapshotExporter#export(Table, OptionalLong)} */
    public Plannable prepare(Table table, OptionalLong oldestHeld) {
        Plannable earlier = last;
        last = null;
        SnapshotContents contents = earlier == null
                        || oldestHeld.isEmpty()
                        || tracker.uploads().durable().isCompletedExceptionally()
                ? null
                : tracker.extend(table, oldestHeld.getAsLong(), guess -> {});
        DeleteFiles deletes;
        if (contents != null
                && earlier != null
                && System.nanoTime() - deletesBeganAtNanos < ContentsTracker.REUSABLE_FOR.toNanos()) {
            deletes = earlier.deletes().copy();
        } else {
            contents = contents == null ? tracker.search(table, oldestHeld.isPresent()) : contents;
            deletesBeganAtNanos = System.nanoTime();
            deletes = new DeleteFiles(tracker.uploads(), dialect.readsSharedDeletes());
        }
        last = new Plannable(stores, dialect, contents, tracker.uploads(), deletes);
        if (oldestHeld.isPresent()) {
            tracker.prepareNextBase(last::isPresent);
        }
        return last;
    }
}
