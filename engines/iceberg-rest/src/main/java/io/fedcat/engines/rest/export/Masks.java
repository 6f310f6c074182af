package io.fedcat.engines.rest.export;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * The numbers of the dead rows of a snapshot's files, by the paths that it lists. No mask is empty, and nobody changes one.
 *
 * @param stored of the base's files, which change only with the dead files
 * @param cached of the cover's files
 * @param hidden the rows of those that corrections have replaced
 */
record Masks(Map<String, RoaringBitmap> stored, Map<String, RoaringBitmap> cached, Map<String, RoaringBitmap> hidden) {

    /** @param table whose dead rows are meant. It may be later than the base. */
    static Masks of(Stores stores, Table table, SnapshotContents.Base base, Cover cover) {
        Map<String, RoaringBitmap> stored = ofAttached(stores, base);
        if (table.edits().dead().isEmpty()) {
            return new Masks(stored, Map.of(), Map.of()).forCover(stores, table, cover);
        }
        for (Source source : base.table().sources()) {
            if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                stores.deadRows()
                        .masks(table, source)
                        .forEach((path, mask) -> stored.put(base.copies().getOrDefault(path, path), mask));
            }
        }
        for (MisfitFile misfit : base.misfits()) {
            RoaringBitmap mask =
                    stores.deadRows().mask(table, table.editStore().orElseThrow(), unranged(misfit.file()));
            add(stored, misfit.file().path(), mask);
        }
        return new Masks(stored, Map.of(), Map.of()).forCover(stores, table, cover);
    }

    /** The masks of other cached files, in a cut with the same dead files. */
    Masks forCover(Stores stores, Table table, Cover cover) {
        return forCover(stores, table, cover, Set.of());
    }

    /** @param clean the sources that are known to have no dead row */
    Masks forCover(Stores stores, Table table, Cover cover, Set<String> clean) {
        List<Cover.Piece> doubtful = cover.pieces().stream()
                .filter(piece -> !clean.contains(piece.source()))
                .toList();
        return new Masks(stored, deadIn(stores, table, doubtful), hiddenIn(stores, table, cover));
    }

    /** What the masks of a later cut are if none of its rows has died since. It reads no dead file and no origins. */
    Masks withNoNewDeaths(Stores stores, Table later, Cover cover) {
        Map<String, RoaringBitmap> kept = new HashMap<>(cached);
        kept.keySet().retainAll(cover.files().stream().map(CachedFile::path).collect(Collectors.toSet()));
        return new Masks(stored, kept, hiddenIn(stores, later, cover));
    }

    Map<String, RoaringBitmap> all() {
        Map<String, RoaringBitmap> all = new HashMap<>(stored);
        all.putAll(cached);
        hidden.forEach((path, rows) -> all.merge(path, rows, (dead, same) -> RoaringBitmap.or(dead, rows)));
        return all;
    }

    private static Map<String, RoaringBitmap> deadIn(Stores stores, Table table, List<Cover.Piece> pieces) {
        if (table.edits().dead().isEmpty()) {
            return Map.of();
        }
        FileStore home = stores.files(table, table.editStore().orElseThrow());
        return ofEach(pieces, piece -> {
            DataFile file = unranged(piece.file());
            return stores.deadRows()
                    .maskOfCached(
                            table, table.source(piece.source()), piece.ranges(), file, () -> home.originsOf(file));
        });
    }

    private static Map<String, RoaringBitmap> hiddenIn(Stores stores, Table table, Cover cover) {
        return ofEach(
                cover.pieces().stream()
                        .filter(piece -> piece.sieve().hidesRows())
                        .toList(),
                piece -> stores.hiddenRows().of(table, piece.file().listed(), piece.ranges(), piece.sieve()));
    }

    private static Map<String, RoaringBitmap> ofEach(
            List<Cover.Piece> pieces, Function<Cover.Piece, RoaringBitmap> maskOf) {
        Map<String, RoaringBitmap> masks = new ConcurrentHashMap<>();
        pieces.parallelStream()
                .filter(piece -> piece.file().rows() > 0)
                .forEach(piece -> add(masks, piece.file().path(), maskOf.apply(piece)));
        return masks;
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
