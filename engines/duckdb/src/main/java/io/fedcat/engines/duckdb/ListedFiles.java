package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The first files of a source, which DuckDB reads by itself. That is the fast way. But it must be told all their names
 * at once, keeps some kilobytes for each, and checks no checksum.
 *
 * @param all whether the source has no other files that the scan needs
 */
record ListedFiles(TableScan scan, Source source, List<LocalFile> files, boolean all) {
    /** It stops at a remote file whose local copy has no room. */
    static ListedFiles first(long most, Stores stores, TableScan scan, Source source, Database database) {
        if (most == 0) {
            return new ListedFiles(scan, source, List.of(), false);
        }
        try (Stream<Split> splits = scan.fileSplitsThroughCache(stores, source)) {
            List<Split.OfFile> seen =
                    splits.limit(most + 1).map(Split.OfFile.class::cast).toList();
            List<LocalFile> files = seen.stream()
                    .limit(most)
                    .map(split -> LocalFile.of(split, database))
                    .takeWhile(Optional::isPresent)
                    .flatMap(Optional::stream)
                    .toList();
            return new ListedFiles(scan, source, files, files.size() == seen.size());
        }
    }

    /** Lists the other files, anew for each call. */
    Stream<Split> rest(Stores stores) {
        return all
                ? Stream.empty()
                : scan.fileSplitsThroughCache(stores, source).skip(files.size());
    }

    /** Checks the columns that the scan reads, and fetches those of remote files, on all cores. */
    void check(Stores stores, BooleanSupplier cancelled) {
        files.parallelStream().filter(file -> !cancelled.getAsBoolean()).forEach(file -> file.prepare(stores, scan));
    }
}
