package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    /** Takes up to {@code max} of the cached splits. */
    static CachedFiles among(List<Split> splits, long max, Stores stores, TableScan scan, Database database) {
        List<Split.OfCache> cached = splits.stream()
                .filter(Split.OfCache.class::isInstance)
                .map(Split.OfCache.class::cast)
                .toList();
        Stream<Split.OfCache> parts = cached.stream()
                .filter(split -> !split.whole() && split.ranges().size() <= MAX_RANGES_OF_PART)
                .limit(MAX_PARTS);
        Map<Split.OfCache, LocalFile> files = new ConcurrentHashMap<>();
        Stream.concat(parts, cached.stream().filter(Split.OfCache::whole)).limit(max).toList().parallelStream()
                .forEach(split -> scan.fileOf(split)
                        .flatMap(file -> LocalFile.copied(file, database))
                        .filter(file -> isSound(file, stores, scan))
                        .ifPresent(file -> files.put(split, file)));
        return new CachedFiles(files);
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

    private static boolean isSound(LocalFile file, Stores stores, TableScan scan) {
        try {
            stores.cache(scan.table()).fetch(() -> file.prepare(stores, scan));
            return true;
        } catch (StoreException goneDamagedOrSilent) {
            return false;
        }
    }
}
