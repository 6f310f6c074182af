package io.fedcat.stores.core.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.data.util.Slices;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.location.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's cache as fedcat's own engines and workers read it. Whoever may write to the cache can forge its indexes and files. So an
 * index only says which files to look at, and all else comes from what a worker has signed in them, bounds included. Each file that it
 * gives has its {@linkplain CachedFile#digest digest}. It is safe for any number of threads.
 */
public final class SignedFiles {
    private static final int READERS_AT_ONCE = 16;
    private static final Executor READERS = new SharedThreads("cache-voucher-reader", 4 * READERS_AT_ONCE);

    /** Fewer files are quickly opened and counted one by one. */
    private static final int FILES_WORTH_A_REGISTER = 32;

    /** Well within the usual retention, after which a row store cannot say what has changed since. */
    private static final Duration REGISTER_EVERY = Duration.ofMinutes(1);

    private static final Executor SOURCES = new SharedThreads("cache-source", 32);
    private static final StoreThreads LANES = new StoreThreads("cache-lane", 32);

    private final TableCache cache;
    private final Stores stores;
    private final LastCovers lastCovers = new LastCovers();
    private final RenderersChunks renderers = new RenderersChunks(TableCache.UPKEEP);

    /** It is empty for a file that no worker has signed. What was signed stays true, even if the file is replaced. */
    private final Cache<String, Optional<OpenedFile>> byPath = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .<String, Optional<OpenedFile>>weigher(
                    (path, opened) -> 500 + opened.map(OpenedFile::heapBytes).orElse(0))
            .expireAfterAccess(Duration.ofMinutes(3))
            .executor(Runnable::run)
            .build();

    private volatile long registerReadAt = System.nanoTime() - REGISTER_EVERY.toNanos();
    private long registerWrittenAt = registerReadAt;
    private long registeredVersion;
    private long signersListedAt = registerReadAt;
    private @Nullable Set<String> signers;

    SignedFiles(TableCache cache, Stores stores) {
        this.cache = cache;
        this.stores = stores;
    }

    /** Covers some of a cut's sources. Whatever no voucher bears out is a gap. */
    public Cover available(Table table, Predicate<Source> wanted) {
        return available(table, wanted, any -> true);
    }

    /** For a reader that prefers the files of which it has copies. */
    public Cover available(Table table, Predicate<Source> wanted, Predicate<CachedFile> isAtHand) {
        List<Source> sources = laneSources(table, wanted);
        List<Chunk> listed = mayBeCached(table, sources) ? cache.findIfItAnswers(table) : List.of();
        return SourceCover.join(sources.stream()
                .map(source -> cover(table, source, listed, isAtHand, false))
                .toList());
    }

    /** For a query that has copies of some files, and would have to wait for the others. It may leave out the newest few rows. */
    public Cover forAQuery(Table table, Predicate<CachedFile> isAtHand) {
        return forCopies(table, isAtHand, true);
    }

    /** For whoever copies the newest files before queries need them. */
    public Cover forAPrefetcher(Table table) {
        return forCopies(table, any -> true, false);
    }

    private Cover forCopies(Table table, Predicate<CachedFile> isAtHand, boolean isInAHurry) {
        List<Source> sources = laneSources(table, any -> true);
        if (!mayBeCached(table, sources)) {
            return SourceCover.join(sources.stream().map(SourceCover::none).toList());
        }
        CompletableFuture<List<Chunk>> found = new CompletableFuture<>();
        AtomicBoolean isBegun = new AtomicBoolean();
        Supplier<List<Chunk>> listed = () -> Futures.await(
                isBegun.getAndSet(true)
                        ? found
                        : found.completeAsync(() -> cache.findIfItAnswers(table, true), Runnable::run));
        boolean takesLast = isInAHurry && isRemote(table);
        List<CompletableFuture<SourceCover>> covers = new ArrayList<>();
        for (Source source : sources) {
            covers.add(CompletableFuture.supplyAsync(
                    () -> {
                        askForCorrections(table, source);
                        return lastCovers
                                .nearly(source)
                                .filter(any -> takesLast)
                                .map(chunks -> cover(table, source, chunks, isAtHand, true))
                                .filter(SignedFiles::hasFewGaps)
                                .orElseGet(() -> {
                                    SourceCover cover = cover(table, source, listed.get(), isAtHand, true);
                                    lastCovers.note(table.changedAt(), cover);
                                    return cover;
                                });
                    },
                    covers.size() < sources.size() - 1 ? SOURCES : Runnable::run));
        }
        return SourceCover.join(covers.stream().map(Futures::await).toList());
    }

    /** Each file would otherwise ask about its lanes in turn. The store remembers the answers. */
    private void askForCorrections(Table table, Source source) {
        LaneBounds now = source.lanes();
        LaneBounds then = lastCovers.shownThen(source).orElse(now);
        if (source.kind() != SourceKind.ROWS || then.count() != now.count()) {
            return;
        }
        List<LaneRange> written = IntStream.range(0, now.count())
                .filter(lane -> then.revisionOf(lane) < now.revisionOf(lane)
                        && then.end().get(lane) > now.start().get(lane))
                .mapToObj(lane -> LaneRange.shownBy(source, lane))
                .toList();
        try {
            LANES.forEach(written, lane -> stores.rows(table, source).differences(lane, then.revisionOf(lane.lane())));
        } catch (StoreException leftToTheVouchers) {
            // They ask again, as far as they must.
        }
    }

    private boolean isRemote(Table table) {
        return !new Location(TableCache.requireHome(table).location()).isLocal();
    }

    private static List<Source> laneSources(Table table, Predicate<Source> wanted) {
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES && wanted.test(source))
                .toList();
    }

    private static boolean mayBeCached(Table table, List<Source> sources) {
        return !sources.isEmpty() && TableCache.homeOf(table).isPresent() && TableCache.hasLaneRows(table);
    }

    /**
     * Covers records that have left a log, with files that no index may list any more.
     *
     * @param ranges at most one for each lane
     */
    public Cover formerly(Table table, Source log, List<LaneRange> ranges, List<Chunk> listed) {
        LaneBounds now = log.lanes();
        LaneVector.Editor start = now.start().edit(now.count());
        LaneVector.Editor end = now.start().edit(now.count());
        for (LaneRange range : ranges) {
            start.set(range.lane(), range.from());
            end.set(range.lane(), range.to());
        }
        Source then = log.with(new LaneBounds(start.build(), end.build(), now.revision(), now.identity()));
        List<Chunk> signed = listed.stream()
                .filter(chunk -> cache.directory(table).isNamedAsSigned(chunk.file()))
                .toList();
        return SourceCover.join(List.of(cover(table.with(then), then, signed, any -> true, false)));
    }

    /** Those of some files that are known to have no worker's voucher. It takes a name's word that a file has one, unless a signer's key may have gone. One thread at a time may call it. */
    List<CachedFile> unsignedAmong(Table table, List<Chunk> chunks) {
        CacheDirectory directory = cache.directory(table);
        boolean doubtsAll = !chunks.isEmpty() && mayHaveLostAKey(directory);
        List<Chunk> doubtful = chunks.stream()
                .filter(chunk -> doubtsAll || !directory.isNamedAsSigned(chunk.file()))
                .toList();
        return atOnce(doubtful, file -> open(table, file, false).isEmpty() ? Optional.of(file) : Optional.empty());
    }

    /** Each process that signs adds a key, and the oldest make room. */
    private boolean mayHaveLostAKey(CacheDirectory directory) {
        if (!isDue(signersListedAt)) {
            return false;
        }
        signersListedAt = System.nanoTime();
        try {
            Set<String> before = signers;
            Set<String> now = directory.listSigners();
            signers = now;
            boolean mayHave = before == null || !now.containsAll(before);
            if (mayHave) {
                byPath.invalidateAll();
            }
            return mayHave;
        } catch (StoreException forbiddenOrFailing) {
            return false;
        }
    }

    /** Writes a {@link Register} if one is due. One thread at a time may call it. */
    void register(Table table, int files, BooleanSupplier signs) {
        if (files < FILES_WORTH_A_REGISTER || !isDue(registerWrittenAt)) {
            return;
        }
        registerWrittenAt = System.nanoTime();
        CacheDirectory directory = cache.directory(table);
        if (signs.getAsBoolean() && (registeredVersion != table.changedAt() || directory.readRegister().length == 0)) {
            List<OpenedFile> opened = available(table, any -> true).pieces().stream()
                    .flatMap(piece -> remembered(piece.file()).stream())
                    .toList();
            Register.write(directory, table.changedAt(), opened);
            registeredVersion = table.changedAt();
        }
    }

    private SourceCover cover(
            Table table, Source source, List<Chunk> listed, Predicate<CachedFile> isAtHand, boolean copies) {
        if (listed.isEmpty()) {
            return SourceCover.none(source);
        }
        try {
            VouchedRows rows = new VouchedRows(stores, table, source);
            SourceCover cover = vouchedAmong(table, source, rows, listed, isAtHand, copies);
            CacheDirectory directory = cache.directory(table);
            if (cover.gaps().isEmpty()
                    || listed.stream()
                            .allMatch(chunk ->
                                    mayBeSigned(chunk) && (!copies || directory.isNamedAsSigned(chunk.file())))) {
                return cover;
            }
            if (copies && isRemote(table)) {
                cover = hasFewGaps(cover)
                        ? cover
                        : vouchedAmong(table, source, rows, both(listed, renderers.lately(directory)), isAtHand, true);
                if (hasFewGaps(cover)) {
                    return cover;
                }
            }
            List<Chunk> more = both(listed, cache.fetch(() -> renderers.now(directory), late -> {}));
            return vouchedAmong(table, source, rows, more, isAtHand, copies);
        } catch (StoreException leftToThePlainRead) {
            return SourceCover.none(source);
        }
    }

    private static boolean hasFewGaps(SourceCover cover) {
        return LastCovers.lackingIn(cover) <= LastCovers.FEW_ROWS;
    }

    private static List<Chunk> both(List<Chunk> some, List<Chunk> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    private SourceCover vouchedAmong(
            Table table,
            Source source,
            VouchedRows rows,
            List<Chunk> listed,
            Predicate<CachedFile> isAtHand,
            boolean copies) {
        // A query would wait for each of a front's new files, only to find that nobody has signed it.
        boolean goesByNames = copies && isRemote(table);
        List<Chunk> hopeful = listed.stream()
                .filter(chunk -> mayBeSigned(chunk)
                        && (!goesByNames || cache.directory(table).isNamedAsSigned(chunk.file())))
                .toList();
        SourceCover best = FilesAtHand.prefer(
                cache.choose(table, source, hopeful),
                hopeful,
                file -> isAtHand.test(
                        remembered(file).map(opened -> opened.signed().file()).orElse(file)),
                some -> cache.choose(table, source, some));
        List<Chunk> named = Stream.concat(
                        best.uses().stream().map(SourceCover.Use::chunk), best.patches().all().stream())
                .toList();
        long unknown = named.stream()
                .filter(chunk -> remembered(chunk.file()).isEmpty())
                .count();
        readRegisterFor(table, unknown);
        boolean areToBeRead = copies && unknown <= READERS_AT_ONCE;
        return cache.choose(
                table,
                source,
                atOnce(
                        named,
                        file -> open(table, file, areToBeRead)
                                .flatMap(opened -> rows.chunkOf(opened.signed(), opened.outdated()))));
    }

    private void readRegisterFor(Table table, long unknown) {
        if (unknown >= FILES_WORTH_A_REGISTER && isDue(registerReadAt)) {
            cache.fetch(() -> Register.read(cache.directory(table)), late -> {})
                    .forEach(file ->
                            byPath.asMap().putIfAbsent(file.signed().file().path(), Optional.of(file)));
            registerReadAt = System.nanoTime();
        }
    }

    private static boolean isDue(long doneAtNanos) {
        return System.nanoTime() - doneAtNanos >= REGISTER_EVERY.toNanos();
    }

    /** A file that is gone, damaged or silent gives nothing. */
    private static <T> List<T> atOnce(List<Chunk> chunks, Function<CachedFile, Optional<T>> look) {
        Executor readers = chunks.size() > 1 ? READERS : Runnable::run;
        return Slices.of(chunks, chunk -> 1, 1 + chunks.size() / READERS_AT_ONCE).stream()
                .map(some -> CompletableFuture.supplyAsync(
                        () -> some.stream()
                                .flatMap(chunk -> tryTo(look, chunk.file()).stream())
                                .toList(),
                        readers))
                .toList()
                .stream()
                .flatMap(found -> Futures.await(found).stream())
                .toList();
    }

    private static <T> Optional<T> tryTo(Function<CachedFile, Optional<T>> look, CachedFile file) {
        try {
            return look.apply(file);
        } catch (StoreException goneDamagedOrSilent) {
            return Optional.empty();
        }
    }

    private boolean mayBeSigned(Chunk chunk) {
        return !Optional.empty().equals(byPath.getIfPresent(chunk.file().path()));
    }

    private Optional<OpenedFile> remembered(CachedFile file) {
        return Objects.requireNonNullElse(byPath.getIfPresent(file.path()), Optional.empty());
    }

    private Optional<OpenedFile> open(Table table, CachedFile file, boolean isToBeRead) {
        return Objects.requireNonNullElseGet(byPath.getIfPresent(file.path()), () -> {
            Projection columns = Projection.all(table, TableCache.requireHome(table));
            Optional<OpenedFile> opened = cache.fetch(
                            () -> cache.directory(table).signed(file.listed(), columns, isToBeRead), late -> {})
                    .map(signed -> new OpenedFile(signed, new ConcurrentHashMap<>()));
            byPath.put(file.path(), opened);
            return opened;
        });
    }
}
