package io.fedcat.stores.iceberg;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cache.CachedFile;
import io.fedcat.stores.cache.Cover;
import io.fedcat.stores.row.Projection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The numbers of the dead rows of a snapshot's files, by the paths that it lists. No mask is empty, and nobody changes one.
 *
 * @param stored of the base's files, which change only with the dead files
 */
record Masks(Map<String, RoaringBitmap> stored, Map<String, RoaringBitmap> cached) {

    /** @param table whose dead rows are meant. It may be later than the base. */
    static Masks of(Stores stores, Table table, SnapshotContents.Base base, Cover cover) {
        Map<String, RoaringBitmap> stored = ofAttached(stores, base);
        if (table.edits().dead().isEmpty()) {
            return new Masks(stored, Map.of()).forCover(stores, table, cover);
        }
        for (Source source : base.table().sources()) {
            if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                Projection origins = Projection.of(table, source, List.of());
                stores
                        .files(table, source)
                        .plan(source.files(), origins, origins, any -> true)
                        .toList()
                        .parallelStream()
                        .forEach(file -> add(
                                stored,
                                base.copies().getOrDefault(file.path(), file.path()),
                                stores.deadRows().mask(table, source, file)));
            }
        }
        for (MisfitFile misfit : base.misfits()) {
            RoaringBitmap mask =
                    stores.deadRows().mask(table, table.editStore().orElseThrow(), unranged(misfit.file()));
            add(stored, misfit.file().path(), mask);
        }
        return new Masks(stored, Map.of()).forCover(stores, table, cover);
    }

    /** The masks of other cached files, in a cut with the same dead files. */
    Masks forCover(Stores stores, Table table, Cover cover) {
        if (table.edits().dead().isEmpty()
                && cover.pieces().stream().noneMatch(piece -> piece.sieve().hidesRows())) {
            return new Masks(stored, Map.of());
        }
        Map<String, RoaringBitmap> masks = new ConcurrentHashMap<>();
        cover.pieces().parallelStream()
                .filter(piece -> piece.file().rows() > 0)
                .forEach(piece -> add(
                        masks,
                        piece.file().path(),
                        RoaringBitmap.or(
                                stores.deadRows()
                                        .maskOfCached(
                                                table,
                                                table.source(piece.source()),
                                                piece.ranges(),
                                                unranged(piece.file()),
                                                () -> stores.files(
                                                                table,
                                                                table.editStore()
                                                                        .orElseThrow())
                                                        .originsOf(unranged(piece.file()))),
                                stores.hiddenRows().of(table, piece.file().listed(), piece.ranges(), piece.sieve()))));
        return new Masks(stored, masks);
    }

    Map<String, RoaringBitmap> all() {
        Map<String, RoaringBitmap> all = new HashMap<>(stored);
        all.putAll(cached);
        return all;
    }

    private static Map<String, RoaringBitmap> ofAttached(Stores stores, SnapshotContents.Base base) {
        Map<String, RoaringBitmap> masks = new ConcurrentHashMap<>();
        Table table = base.table();
        for (Source source : table.sources()) {
            if (source.hasOwnersDeletes()) {
                Projection none = Projection.of(table, source, List.of());
                stores.files(table, source).plan(source.files(), none, none, any -> true).toList().parallelStream()
                        .forEach(file -> add(
                                masks,
                                base.copies().getOrDefault(file.path(), file.path()),
                                stores.deadRows().mask(table, source, file)));
            }
        }
        return masks;
    }

    private static void add(Map<String, RoaringBitmap> masks, String path, RoaringBitmap mask) {
        if (!mask.isEmpty()) {
            mask.runOptimize();
            masks.put(path, mask);
        }
    }

    private static DataFile unranged(CachedFile file) {
        return new DataFile(file.path(), file.rows(), file.bytes(), Map.of());
    }
}
