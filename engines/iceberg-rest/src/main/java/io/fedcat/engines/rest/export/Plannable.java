package io.fedcat.engines.rest.export;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.Copy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.jspecify.annotations.Nullable;

/** The files of one cut, for callers who let the front plan their scans. It has no manifests. It is safe for any thread. */
public final class Plannable {
    /** @param deletes names the file's dead rows, if it has any */
    public record Task(
            String path, long bytes, long rows, @Nullable DeleteFile deletes) {}

    private final Stores stores;
    private final Dialect dialect;
    private final SnapshotContents contents;
    private final Uploads uploads;
    private final DeleteFiles deletes;

    /** @param deletes is brought to these contents, and must not change afterwards */
    Plannable(Stores stores, Dialect dialect, SnapshotContents contents, Uploads uploads, DeleteFiles deletes) {
        this.stores = stores;
        this.dialect = dialect;
        this.contents = contents;
        this.uploads = uploads;
        this.deletes = deletes;
        try {
            deletes.update(
                    contents.listedMasks(),
                    dialect.getsVectorsOf(contents.table()),
                    suffix -> uploads.newOutputFile(
                            contents.base().store().icebergCache().newFile(version(), suffix)));
        } catch (IOException e) {
            throw new StoreException(
                    "could not write the deletes of " + contents.table().name(), e);
        }
    }

    public Table table() {
        return contents.table();
    }

    /** The same for a slightly later cut. It is empty if the stores must be searched for that. */
    public Optional<Plannable> extendedTo(Table later, long oldestHeld) {
        return Optional.ofNullable(ContentsTracker.branch(stores, contents, later, oldestHeld, uploads))
                .map(extended -> new Plannable(stores, dialect, extended, uploads, deletes.copy()));
    }

    /** Gives each file that may have a matching row. It returns once all of those, and their deletes, are durable. */
    public void plan(Filter filter, Consumer<Task> tasks) {
        SnapshotContents.Base base = contents.base();
        List<String> ofTheFront = new ArrayList<>();
        Consumer<DataFile> add = file -> {
            Copy.Stored listed = base.listed(file.path(), file.bytes());
            DeleteFile dead = deletes.of(listed.path());
            if (dead != null) {
                ofTheFront.add(dead.location());
            }
            tasks.accept(new Task(listed.path(), listed.bytes(), file.rows(), dead));
        };
        TableScan scan = TableScan.of(base.table()).where(filter);
        for (Source source : base.table().sources()) {
            if (source.kind() == SourceKind.FILES) {
                try (Stream<Split> files = scan.fileSplitsThroughCache(stores, source)) {
                    files.forEachOrdered(split -> add.accept(((Split.OfFile) split).file()));
                }
            }
        }
        Projection filtered = Projection.of(
                table(),
                TableCache.homeOf(table()).orElseThrow(),
                filter.columns().distinct().toList());
        contents.cachedFiles().stream()
                .map(file -> base.store().cache().describe(file, filtered))
                .filter(filter::mayMatch)
                .forEach(add.andThen(file -> ofTheFront.add(file.path())));
        Futures.await(base.durable());
        Futures.await(uploads.durable(ofTheFront.stream()));
    }

    /** Anyone may delete the cache. A search notices that of all other files by itself. It waits until they are durable. */
    boolean isPresent() {
        Futures.await(uploads.durable());
        return deletes.anyPath().stream()
                .allMatch(path -> contents.base().store().cache().hasFile(Layout.nameOf(path)));
    }

    DeleteFiles deletes() {
        return deletes;
    }

    private long version() {
        return contents.table().changedAt();
    }
}
