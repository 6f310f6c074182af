package io.fedcat.engines.rest.export;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.rest.export.MisreadValueFinder.Misread;
import io.fedcat.engines.rest.export.SnapshotContents.Base;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.parquet.FileField;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A base with the files that edits have added since, so that no caller waits for a search of the stores after a statement.
 *
 * @param misread values of those files that only some engines get wrong
 */
record AddedRows(Base base, List<Misread> misread) {
    private static final DataFile.Range OF_EDITS = new DataFile.Range(Edits.SOURCE, Edits.SOURCE);

    /**
     * @param base with all that edits had added by the earlier cut
     * @throws StoreException if only a search can find them, as when they have been folded already
     */
    static AddedRows between(Table earlier, Table later, Base base) {
        long rows = later.edits().written() - earlier.edits().written();
        if (rows == 0) {
            return new AddedRows(base, List.of());
        }
        Source home = later.editStore().orElseThrow();
        List<Manifest> known = earlier.source(home.name()).files().manifests();
        Projection origins = Projection.of(later, home, List.of(OriginColumns.SOURCE));
        // A hand-off's rows are still shown where they were.
        List<Manifest> added = home.files().manifests().stream()
                .filter(manifest -> !known.contains(manifest) && isOfAnEdit(base.store(), manifest, origins))
                .toList();
        // Files that were written under the present schema need no copies, for Polars either.
        ExportedSource.Export export = new ExportedSource(
                        base.store(), new FetchedOnce(base.store().io()), false, KnownManifests.NONE, new AtomicLong())
                .export(new FileBounds(null, added), base.columns(), FileField.of(base.columns()));
        if (export.manifests().stream().mapToLong(ExportedManifest::rows).sum() != rows) {
            throw new StoreException(
                    "could not tell which files hold the rows that edits have added to " + later.name());
        }
        Source before = base.table().source(home.name());
        FileBounds bounds = before.files()
                .with(before.files().snapshot(), concat(before.files().manifests(), added));
        return new AddedRows(
                base.with(base.table().with(before.with(bounds)), concat(base.manifests(), export.manifests())),
                export.misread());
    }

    private static boolean isOfAnEdit(IcebergStore store, Manifest manifest, Projection origins) {
        try (Stream<DataFile> files =
                store.plan(new FileBounds(null, List.of(manifest)), origins, origins, any -> true)) {
            return files.allMatch(file -> OF_EDITS.equals(file.rangeOf(DataFile.ORIGIN_SOURCE)));
        }
    }

    private static <T> List<T> concat(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
