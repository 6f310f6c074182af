package io.fedcat.stores.core.cache;

import io.fedcat.data.util.Futures;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the segments of a table's cuts, through their {@link Head}s, and remembers them for a while. It is safe for any thread. */
final class FoundSegments {
    /** {@link HeadCollector} relies on this. */
    static final Duration REMEMBERED_FOR = Duration.ofSeconds(10);

    /** Fewer new records have no segment unless their log is busy, and are quicker to read than the heads are to list. */
    private static final long WORTH_A_LISTING = 256;

    /** So many are worth one although the last found no head. */
    private static final long ALWAYS_WORTH_A_LISTING = 8_192;

    private static final Duration LIST_AT_MOST_EVERY = Duration.ofMillis(200);
    private static final Duration QUIET_FOR = Duration.ofSeconds(30);

    private record Seen(Chunk segment, long atNanos) {}

    private final Executor threads;
    private final HeadRequests requests;
    private final Map<String, Seen> seen = new HashMap<>();

    /** The blocks that have had a head lately, each with the name that was last tried. */
    private final Map<Block, String> blocks = new ConcurrentHashMap<>();

    /** For each log's lanes, the position after the last segment that has been seen. */
    private final Map<String, long[]> reached = new HashMap<>();

    private @Nullable Long listedAtNanos;
    private boolean foundNoHead;

    FoundSegments(Executor threads, HeadRequests requests) {
        this.threads = threads;
        this.requests = requests;
    }

    boolean knowsNoBlock() {
        return blocks.isEmpty();
    }

    /** The heads that the known blocks have gained between two cuts. It waits for no other caller. */
    Stream<String> headsBetween(Table earlier, Table later) {
        return blocks.keySet().stream()
                .flatMap(block -> block
                        .in(later)
                        .map(log -> block.headOf(log.lanes()))
                        .filter(name -> block.in(earlier)
                                .filter(log -> name.equals(block.headOf(log.lanes())))
                                .isEmpty())
                        .stream());
    }

    /** The segments that are remembered, after reading the cut's heads of the blocks that are known. */
    synchronized List<Chunk> follow(CacheDirectory directory, Table table) {
        long now = System.nanoTime();
        if (seen.values().removeIf(each -> now - each.atNanos > REMEMBERED_FOR.toNanos()) && seen.isEmpty()) {
            blocks.clear();
            reached.clear();
        }
        Map<Block, String> due = new HashMap<>();
        blocks.forEach((block, tried) -> block.in(table)
                .filter(log -> beyond(reached, log, block.lanes()) > 0)
                .map(log -> block.headOf(log.lanes()))
                .filter(name -> !name.equals(tried))
                .ifPresent(name -> due.put(block, name)));
        read(directory, due);
        return segments();
    }

    /**
     * As {@link #follow}, which must come first, but it looks for other blocks if much of the cut is still missing.
     *
     * @param others the chunks that the caller has from an index
     */
    synchronized List<Chunk> search(CacheDirectory directory, Table table, List<Chunk> others) {
        if (isWorthListing(table, others)) {
            listedAtNanos = System.nanoTime();
            Set<String> names = directory.listHeads();

            Set<Block> listed =
                    names.stream().flatMap(name -> Block.ofHead(name).stream()).collect(Collectors.toSet());
            foundNoHead = listed.isEmpty();
            Map<Block, String> present = new HashMap<>();
            listed.forEach(block -> block.in(table)
                    .map(log -> block.headOf(log.lanes()))
                    .filter(names::contains)
                    .ifPresent(name -> present.put(block, name)));
            blocks.keySet().removeIf(old -> present.keySet().stream().anyMatch(old::isReplacedBy));
            present.entrySet().removeIf(head -> head.getValue().equals(blocks.get(head.getKey())));
            read(directory, present);
        }
        return segments();
    }

    synchronized Set<String> logs() {
        return seen.values().stream()
                .map(each -> each.segment.schema().source())
                .collect(Collectors.toSet());
    }

    private void read(CacheDirectory directory, Map<Block, String> heads) {
        long now = System.nanoTime();
        Executor readers = heads.size() > 1 ? threads : Runnable::run;
        List<CompletableFuture<Optional<List<Chunk>>>> reads = heads.values().stream()
                .sorted()
                .map(name -> CompletableFuture.supplyAsync(
                        () -> Head.read(directory, name, requests.take(directory, name)), readers))
                .toList();
        for (CompletableFuture<Optional<List<Chunk>>> read : reads) {
            for (Chunk segment : Futures.await(read).orElse(List.of())) {
                if (!seen.containsKey(segment.file().name())) {
                    raise(reached, segment);
                }
                seen.merge(
                        segment.file().name(), new Seen(segment, now), (first, again) -> new Seen(first.segment, now));
            }
        }
        if (!seen.isEmpty()) {
            blocks.putAll(heads);
        }
    }

    private List<Chunk> segments() {
        return seen.values().stream().map(Seen::segment).toList();
    }

    private boolean isWorthListing(Table table, List<Chunk> others) {
        long least = 1;
        if (listedAtNanos != null) {
            long since = System.nanoTime() - listedAtNanos;
            if (since < LIST_AT_MOST_EVERY.toNanos()) {
                return false;
            }
            least = foundNoHead && since < QUIET_FOR.toNanos() ? ALWAYS_WORTH_A_LISTING : WORTH_A_LISTING;
        }
        if (beyond(reached, table) < least) {
            return false;
        }
        Map<String, long[]> byAny = new HashMap<>();
        reached.forEach((log, positions) -> byAny.put(log, positions.clone()));
        others.forEach(chunk -> raise(byAny, chunk));
        return beyond(byAny, table) >= least;
    }

    private static void raise(Map<String, long[]> reached, Chunk chunk) {
        long[] positions = reached.getOrDefault(chunk.schema().source(), new long[0]);
        for (LaneRange range : chunk.ranges()) {
            if (range.lane() >= positions.length) {
                positions = Arrays.copyOf(positions, 2 * range.lane() + 1);
            }
            positions[range.lane()] = Math.max(positions[range.lane()], range.to());
        }
        reached.put(chunk.schema().source(), positions);
    }

    /** How many positions a log shows beyond some chunks, as far as that matters. */
    static long beyond(List<Chunk> chunks, Source log) {
        Map<String, long[]> reached = new HashMap<>();
        chunks.forEach(chunk -> raise(reached, chunk));
        return beyond(reached, log, IntStream.range(0, log.lanes().count()));
    }

    private static long beyond(Map<String, long[]> reached, Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .mapToLong(log ->
                        beyond(reached, log, IntStream.range(0, log.lanes().count())))
                .sum();
    }

    /** How many positions these lanes show beyond those reached, as far as that matters. */
    private static long beyond(Map<String, long[]> reached, Source log, IntStream lanes) {
        long[] positions = reached.getOrDefault(log.name(), new long[0]);
        return lanes.mapToLong(lane -> LaneRange.shownBy(log, lane)
                        .onFrom(lane < positions.length ? positions[lane] : 0)
                        .length())
                .map(length -> Math.max(0, Math.min(ALWAYS_WORTH_A_LISTING, length)))
                .sum();
    }
}
