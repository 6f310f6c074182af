package io.fedcat.engines.duckdb;

import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of a table's cache that DuckDB reads by itself. They are checked already, since a damaged file is read from its store
 * instead, and that must be known before the view is defined. DuckDB opens a file only when it gets to it, and the cache may be
 * deleted by then, so it is given copies.
 */
record CachedFiles(Map<Split.OfCache, LocalFile> files) {
    /** Each range of a partly wanted file lengthens the plan, and is a test of every row of that file. */
    private static final int MAX_PARTS = 256;

    private static final int MAX_RANGES_OF_PART = 256;
    private static final String VARIANT = "cached";

    /** Takes up to {@code max} of the cached splits. For {@code atEnd}, see {@link LocalFile#of}. */
    static CachedFiles among(List<Split> splits, long max, Stores stores, TableScan scan, Consumer<Runnable> atEnd) {
        List<Split.OfCache> cached = splits.stream()
                .filter(Split.OfCache.class::isInstance)
                .map(Split.OfCache.class::cast)
                .toList();
        Stream<Split.OfCache> parts = cached.stream()
                .filter(split -> !split.whole() && split.ranges().size() <= MAX_RANGES_OF_PART)
                .limit(MAX_PARTS);
        Map<Split.OfCache, LocalFile> files = new ConcurrentHashMap<>();
        Stream.concat(parts, cached.stream().filter(Split.OfCache::whole))
                .limit(max)
                .forEach(split -> scan.maskIfKnown(stores, split)
                        .flatMap(mask -> scan.fileToMask(split)
                                .flatMap(file -> LocalFile.copied(
                                        scan, file, VARIANT + file.file().digest(), atEnd))
                                .map(file -> file.without(mask)))
                        .ifPresent(file -> files.put(split, file)));
        if (files.isEmpty()) {
            return new CachedFiles(files);
        }
        Set<Object> needed =
                LocalFile.partsFor(stores, scan, TableCache.homeOf(scan.table()).orElseThrow());
        Threads.forEach(
                files.entrySet().parallelStream()
                        .filter(file -> !file.getValue().isReady(needed))
                        .toList(),
                file -> {
                    try {
                        stores.cache(scan.table()).fetch(() -> file.getValue().prepare(stores, scan, needed));
                    } catch (StoreException goneDamagedOrSilent) {
                        files.remove(file.getKey());
                    }
                });
        return new CachedFiles(files);
    }

    /** A busy table replaces its cached files within seconds, and their copies would otherwise fill all the room. */
    static void forgetReplaced(Table table, Cover cover) {
        Set<String> live =
                cover.pieces().stream().map(piece -> piece.file().path()).collect(Collectors.toSet());
        LocalCopyCache.ifInUse().ifPresent(copies -> copies.forget(table.id(), VARIANT, path -> !live.contains(path)));
    }

    static boolean hasCopy(Table table, CachedFile file) {
        return LocalCopyCache.ifInUse()
                .filter(copies -> copies.hasFilled(table.id(), VARIANT + file.digest(), file.bytes(), file.path()))
                .isPresent();
    }

    List<LocalFile> whole() {
        return files.entrySet().stream()
                .filter(file -> file.getKey().whole())
                .map(Map.Entry::getValue)
                .toList();
    }

    List<ParquetScan.Part> parts() {
        return files.entrySet().stream()
                .filter(file -> !file.getKey().whole())
                .map(file -> new ParquetScan.Part(file.getValue(), file.getKey().ranges()))
                .toList();
    }
}
