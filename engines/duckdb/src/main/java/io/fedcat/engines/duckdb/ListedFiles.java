package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The first files of a source, which DuckDB reads by itself. That is the fast way. But it must be told all their names
 * at once, keeps some kilobytes for each, and checks no checksum.
 *
 * @param all whether the source has no other files that the scan needs
 */
record ListedFiles(TableScan scan, Source source, List<LocalFile> files, boolean all) {
    /** So few are fetched while the query is still planned, and cannot yet be cancelled. */
    private static final int FEW_FILES = 32;

    /**
     * Lists them, and passes over a file whose values need converting, or whose local copy has no room. The copies of many files are
     * taken only when the result is asked for, so that the cache's files get their room first.
     *
     * @param fetches whether to fetch a few files at once
     */
    static Supplier<ListedFiles> first(
            long most, Stores stores, TableScan scan, Source source, Database database, boolean fetches) {
        if (most == 0) {
            return () -> new ListedFiles(scan, source, List.of(), false);
        }
        List<Split.OfFile> seen;
        try (Stream<Split> splits = scan.fileSplitsThroughCache(stores, source)) {
            seen = splits.limit(most + 1).map(Split.OfFile.class::cast).toList();
        }
        Supplier<ListedFiles> taking = () -> {
            List<LocalFile> files =
                    localFiles(seen.stream().limit(most).toList(), stores, scan, source, database::afterClose);
            return new ListedFiles(scan, source, files, files.size() == seen.size());
        };
        if (!fetches || seen.size() > FEW_FILES || source.showsAttachedTable()) {
            return taking;
        }
        ListedFiles few = taking.get();
        List<LocalFile> lacking = few.files.stream()
                .filter(file -> file.copy() != null && !LocalFile.hasCopy(scan, file.split(), FileAccess.DIRECT))
                .toList();
        try {
            new ListedFiles(scan, source, lacking, false).check(stores, () -> false);
        } catch (StoreException metAgainByTheCheck) {
            // The query fails when it is read, as for any other file.
        }
        return () -> few;
    }

    /** For {@code atEnd}, see {@link LocalFile#of}. */
    static List<LocalFile> localFiles(
            List<Split.OfFile> splits, Stores stores, TableScan scan, Source source, Consumer<Runnable> atEnd) {
        List<Split.OfFile> files = splits.stream()
                .flatMap(split -> scan.fileToMask(split).stream())
                .toList();
        List<FileAccess> access = (source.showsAttachedTable() ? files.parallelStream() : files.stream())
                .map(split -> scan.access(stores, split))
                .toList();
        List<RoaringBitmap> masks = (scan.hasDead() ? files.parallelStream() : files.stream())
                .map(split -> scan.mask(stores, split))
                .toList();
        // In a table that is larger than the room, each new copy would otherwise evict the one that is needed next.
        Map<Boolean, List<Integer>> byHavingACopy = IntStream.range(0, files.size())
                .boxed()
                .collect(partitioningBy(i -> LocalFile.hasCopy(scan, files.get(i), access.get(i))));
        Map<Integer, LocalFile> local = new TreeMap<>();
        Stream.of(true, false)
                .flatMap(has -> byHavingACopy.getOrDefault(has, List.of()).stream())
                .forEach(i -> LocalFile.of(scan, files.get(i), access.get(i), atEnd)
                        .ifPresent(file -> local.put(i, file.without(masks.get(i)))));
        return List.copyOf(local.values());
    }

    /** Lists the other files, anew for each call. */
    Stream<Split> rest(Stores stores) {
        if (all) {
            return Stream.empty();
        }
        // Counted, since an owner's manifests may list one file twice.
        Map<String, Long> listed = files.stream()
                .collect(groupingBy(file -> file.split().file().path(), ConcurrentHashMap::new, counting()));
        return scan.fileSplitsThroughCache(stores, source)
                .filter(split -> listed.computeIfPresent(
                                ((Split.OfFile) split).file().path(), (path, left) -> left > 0 ? left - 1 : null)
                        == null);
    }

    /** Checks the columns that the scan reads, and fetches those of remote files, many at once. */
    void check(Stores stores, BooleanSupplier cancelled) {
        if (files.isEmpty()) {
            return;
        }
        Set<Object> needed = LocalFile.partsFor(stores, scan, source);
        Threads.forEach(
                files.parallelStream().filter(file -> !file.isReady(needed)).toList(), file -> {
                    if (!cancelled.getAsBoolean()) {
                        file.prepare(stores, scan, needed);
                    }
                });
    }
}
