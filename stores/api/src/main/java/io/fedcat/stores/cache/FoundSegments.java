package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the segments of a table's cuts, through their {@link Head}s, and remembers them for a while. It is safe for any thread. */
final class FoundSegments {
    /** {@link HeadCollector} relies on this. */
    static final Duration REMEMBERED_FOR = Duration.ofSeconds(10);

    /** So few new records have no segment unless their log is busy, and are quicker to read than the heads are to list. */
    private static final long WORTH_A_LISTING = 256;

    private static final Duration LIST_AT_MOST_EVERY = Duration.ofMillis(200);

    private record Seen(Chunk segment, long atNanos) {}

    private final Executor threads;
    private final Map<String, Seen> seen = new HashMap<>();

    /** The blocks that have had a head lately, each with the name that was last tried. */
    private final Map<Block, String> blocks = new HashMap<>();

    private @Nullable Long listedAtNanos;

    FoundSegments(Executor threads) {
        this.threads = threads;
    }

    /** The segments that are remembered, after reading the cut's heads of the blocks that are known. */
    synchronized List<Chunk> follow(CacheDirectory directory, Table table) {
        long now = System.nanoTime();
        if (seen.values().removeIf(each -> now - each.atNanos > REMEMBERED_FOR.toNanos()) && seen.isEmpty()) {
            blocks.clear();
        }
        Map<Block, String> due = new HashMap<>();
        blocks.forEach((block, tried) -> block.in(table)
                .filter(log -> beyond(segments(), log, block.lanes()) > 0)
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
        List<Chunk> all = Stream.concat(others.stream(), segments().stream()).toList();
        long missing = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .mapToLong(log -> Math.min(
                        WORTH_A_LISTING,
                        beyond(all, log, IntStream.range(0, log.lanes().count()))))
                .sum();
        long now = System.nanoTime();
        if (listedAtNanos == null
                ? missing > 0
                : missing >= WORTH_A_LISTING && now - listedAtNanos >= LIST_AT_MOST_EVERY.toNanos()) {
            listedAtNanos = now;
            Set<String> names = directory.listHeads();
            Set<Block> listed =
                    names.stream().flatMap(name -> Block.ofHead(name).stream()).collect(Collectors.toSet());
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
                .map(name -> CompletableFuture.supplyAsync(() -> Head.read(directory, name), readers))
                .toList();
        for (CompletableFuture<Optional<List<Chunk>>> read : reads) {
            for (Chunk segment : Futures.await(read).orElse(List.of())) {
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

    /** About how many positions these lanes show beyond the last that any chunk has. */
    private static long beyond(List<Chunk> chunks, Source log, IntStream lanes) {
        long[] reached = log.lanes().start().toArray();
        for (Chunk chunk : chunks) {
            if (chunk.schema().source().equals(log.name())) {
                for (LaneRange range : chunk.ranges()) {
                    if (range.lane() < reached.length) {
                        reached[range.lane()] = Math.max(reached[range.lane()], range.to());
                    }
                }
            }
        }
        return lanes.mapToLong(lane ->
                        Math.max(0, Math.min(WORTH_A_LISTING, log.lanes().end().get(lane) - reached[lane])))
                .sum();
    }
}
