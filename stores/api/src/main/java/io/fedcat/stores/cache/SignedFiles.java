package io.fedcat.stores.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A table's cache for those who store, kill or keep rows by what they read. Whoever may write to the cache can forge its indexes and
 * files, so they take only what a worker has signed, bounds included. It is safe for any number of threads.
 */
public final class SignedFiles {
    private static final int MOST_REMEMBERED = 4096;

    private final TableCache cache;
    private final Stores stores;

    /** What was signed stays true, even if the file is replaced. Reading it checks the signature again. */
    private final Cache<String, Optional<CacheDirectory.Signed>> byPath = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .expireAfterAccess(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();

    SignedFiles(TableCache cache, Stores stores) {
        this.cache = cache;
        this.stores = stores;
    }

    /** Covers some of a cut's sources. Whatever no voucher bears out is a gap. */
    public Cover available(Table table, Predicate<Source> wanted) {
        if (table.sources().stream().noneMatch(source -> source.kind() != SourceKind.FILES && wanted.test(source))) {
            return new Cover(List.of(), List.of());
        }
        Cover listed = cache.available(table);
        List<Cover.Piece> pieces = listed.pieces().stream()
                .filter(piece -> wanted.test(table.source(piece.source()))
                        && !piece.sieve().isPatch())
                .toList();
        List<Optional<Cover.Piece>> checked =
                pieces.parallelStream().map(piece -> check(table, piece)).toList();
        List<Cover.Gap> gaps = new ArrayList<>(listed.gaps());
        gaps.removeIf(gap -> !wanted.test(table.source(gap.source())));
        IntStream.range(0, pieces.size())
                .filter(i -> checked.get(i).isEmpty())
                .mapToObj(pieces::get)
                .forEach(piece -> piece.ranges().forEach(range -> gaps.add(new Cover.Gap(piece.source(), range))));
        return new Cover(checked.stream().flatMap(Optional::stream).toList(), gaps);
    }

    /**
     * Reads one of those pieces.
     *
     * @throws StoreException at once, if the file is gone, damaged or no longer what was signed
     */
    public BatchReader read(Table table, Source source, DataFile file, List<LaneRange> ranges, Projection columns) {
        stores.files(table, TableCache.requireHome(table)).check(file, columns);
        return cache.directory(table)
                .readSigned(file, ranges, columns, voucher -> shows(voucher, table, source, ranges));
    }

    private Optional<Cover.Piece> check(Table table, Cover.Piece piece) {
        if (!piece.sieve().isAll()) {
            return Optional.empty();
        }
        try {
            return signed(table, piece.file())
                    .filter(signed -> shows(signed.voucher(), table, table.source(piece.source()), piece.ranges()))
                    .map(signed ->
                            new Cover.Piece(piece.source(), signed.file(), piece.ranges(), false, Sieve.ALL, true));
        } catch (StoreException goneDamagedOrSilent) {
            return Optional.empty();
        }
    }

    private Optional<CacheDirectory.Signed> signed(Table table, CachedFile file) {
        return Objects.requireNonNullElseGet(byPath.getIfPresent(file.path()), () -> {
            Projection columns = Projection.all(table, TableCache.requireHome(table));
            Optional<CacheDirectory.Signed> found =
                    cache.fetch(() -> cache.directory(table).signed(file.listed(), columns), late -> {});
            byPath.put(file.path(), found);
            return found;
        });
    }

    /** A file of a later revision may have corrections that the cut lacks. */
    private boolean shows(Voucher voucher, Table table, Source source, List<LaneRange> ranges) {
        return voucher.bearsOut(stores, table, source, ranges)
                && (source.kind() == SourceKind.LOG
                        || voucher.at(ranges).orElseThrow().stream()
                                .allMatch(range ->
                                        range.revision() <= source.lanes().revisionOf(range.lane())));
    }
}
