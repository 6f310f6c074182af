package io.fedcat.stores.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A table's cache for those who store, kill or keep rows by what they read. Whoever may write to the cache can forge its indexes and
 * files. So an index only says which files to look at, and all else comes from what a worker has signed in them, bounds included. Each
 * file that it gives has its {@linkplain CachedFile#digest digest}. It is safe for any number of threads.
 */
public final class SignedFiles {
    private static final Executor READERS = new SharedThreads("cache-voucher-reader", 16);

    /** @param signed empty for a file that no worker has signed */
    private record Opened(Optional<CacheDirectory.Signed> signed, Map<LaneRange, VouchedRows.Outdated> outdated) {
        int heapBytes() {
            return 500
                    + signed.map(found -> found.voucher().heapBytes()
                                    + 200 * found.file().metrics().size())
                            .orElse(0);
        }
    }

    private final TableCache cache;
    private final Stores stores;

    /** What was signed stays true, even if the file is replaced. */
    private final Cache<String, Opened> byPath = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<String, Opened>weigher((path, opened) -> opened.heapBytes())
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build();

    SignedFiles(TableCache cache, Stores stores) {
        this.cache = cache;
        this.stores = stores;
    }

    /** Covers some of a cut's sources. Whatever no voucher bears out is a gap. */
    public Cover available(Table table, Predicate<Source> wanted) {
        List<Source> sources = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES && wanted.test(source))
                .toList();
        List<Chunk> listed = !sources.isEmpty() && TableCache.homeOf(table).isPresent() && TableCache.hasLaneRows(table)
                ? cache.findIfItAnswers(table)
                : List.of();
        return SourceCover.join(
                sources.stream().map(source -> cover(table, source, listed)).toList());
    }

    /** Those of some files that are known to have no worker's voucher. It takes a name's word that a file has one. */
    List<CachedFile> unsignedAmong(Table table, List<Chunk> chunks) {
        CacheDirectory directory = cache.directory(table);
        List<Chunk> doubtful = chunks.stream()
                .filter(chunk -> !directory.isNamedAsSigned(chunk.file()))
                .toList();
        return atOnce(doubtful, file -> open(table, file).signed.isEmpty() ? Optional.of(file) : Optional.empty());
    }

    private SourceCover cover(Table table, Source source, List<Chunk> listed) {
        List<Chunk> hopeful = listed.stream().filter(this::mayBeSigned).toList();
        if (hopeful.isEmpty()) {
            return SourceCover.none(source);
        }
        try {
            SourceCover best = cache.choose(table, source, hopeful);
            List<Chunk> named = Stream.concat(
                            best.uses().stream().map(SourceCover.Use::chunk), best.patches().all().stream())
                    .toList();
            VouchedRows rows = new VouchedRows(stores, table, source);
            List<Chunk> vouched = atOnce(named, file -> {
                Opened opened = open(table, file);
                return opened.signed.flatMap(signed -> rows.chunkOf(signed, opened.outdated));
            });
            return cache.choose(table, source, vouched);
        } catch (StoreException leftToThePlainRead) {
            return SourceCover.none(source);
        }
    }

    /** A file that is gone, damaged or silent gives nothing. */
    private <T> List<T> atOnce(List<Chunk> chunks, Function<CachedFile, Optional<T>> look) {
        Executor readers = chunks.size() > 1 ? READERS : Runnable::run;
        return chunks.stream()
                .map(chunk -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return look.apply(chunk.file());
                            } catch (StoreException goneDamagedOrSilent) {
                                return Optional.<T>empty();
                            }
                        },
                        readers))
                .toList()
                .stream()
                .flatMap(found -> Futures.await(found).stream())
                .toList();
    }

    private boolean mayBeSigned(Chunk chunk) {
        Opened opened = byPath.getIfPresent(chunk.file().path());
        return opened == null || opened.signed.isPresent();
    }

    private Opened open(Table table, CachedFile file) {
        return Objects.requireNonNullElseGet(byPath.getIfPresent(file.path()), () -> {
            Projection columns = Projection.all(table, TableCache.requireHome(table));
            Opened opened = new Opened(
                    cache.fetch(() -> cache.directory(table).signed(file.listed(), columns), late -> {}),
                    new ConcurrentHashMap<>());
            byPath.put(file.path(), opened);
            return opened;
        });
    }
}
