package io.fedcat.workers.publish;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.Slices;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.propose.PassingLook;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What some lanes of a log hold beyond their published ends, as far as it fits in memory, and decoded. Close it to give that memory back.
 *
 * @param grown the ranges to publish
 * @param decoded their rows, as far as they could be decoded
 * @param left how many more positions the lanes had
 * @param stopped why some lanes could not be screened for new fields, and are left out
 */
record NewRecords(
        @Nullable String identity,
        List<LaneRange> grown,
        List<DecodedRange> decoded,
        long left,
        List<BatchMemory> memory,
        List<StoreException> stopped)
        implements AutoCloseable {
    /** One fetch takes so much. A backlog is fetched by several at once, each for some of the lanes. */
    private static final long BYTES_PER_FETCH = 32 << 20;

    static final int MOST_FETCHES = 8;

    /** Two rounds of a backlog are in the heap at once. */
    private static final long BYTES_PER_ROUND = 96 << 20;

    private static final long LEAST_PER_FETCH = 2 * BatchMemory.BATCH_BYTES;

    /** Columns take more room than Avro does. */
    static final int MOST_GROWTH = 4;

    static NewRecords of(
            LogStore store, Table table, Block block, int fetches, Executor threads, Decoding.@Nullable Screen screen) {
        List<Integer> lanes = block.lanes().boxed().toList();
        List<BatchMemory> memory = sharesFor(Math.min(fetches, lanes.size()));
        Source log = table.source(block.source());
        List<List<Integer>> groups = inGroups(lanes, log.lanes(), memory.size());
        try {
            List<CompletableFuture<NewRecords>> started = IntStream.range(0, groups.size())
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> of(
                                    store,
                                    store.tail(
                                            log.lanes(),
                                            groups.get(i),
                                            memory.get(i).bytes()),
                                    table,
                                    log,
                                    memory.get(i),
                                    screen),
                            i < groups.size() - 1 ? threads : Runnable::run))
                    .toList();
            // All end before their memory is given back.
            CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                    .exceptionally(failure -> null)
                    .join();
            List<NewRecords> parts = started.stream().map(Futures::await).toList();
            if (parts.stream().anyMatch(part -> !Objects.equals(part.identity, parts.get(0).identity))) {
                throw new StoreException(
                        "expected one log behind '%s'; found that it was replaced".formatted(block.source()));
            }
            return new NewRecords(
                    parts.get(0).identity,
                    parts.stream().flatMap(part -> part.grown.stream()).toList(),
                    parts.stream().flatMap(part -> part.decoded.stream()).toList(),
                    parts.stream().mapToLong(NewRecords::left).sum(),
                    memory,
                    parts.stream().flatMap(part -> part.stopped.stream()).toList());
        } catch (RuntimeException e) {
            memory.forEach(BatchMemory::close);
            throw e;
        }
    }

    /** Of a tail that has been fetched already. */
    static NewRecords of(LogStore store, LogTail tail, Table table, Source log, Decoding.@Nullable Screen screen) {
        BatchMemory memory = sharesFor(1).get(0);
        try {
            return of(store, tail, table, log, memory, screen);
        } catch (RuntimeException e) {
            memory.close();
            throw e;
        }
    }

    long positions() {
        return grown.stream().mapToLong(LaneRange::length).sum();
    }

    @Override
    public void close() {
        memory.forEach(BatchMemory::close);
    }

    /** Lanes count by how much they show, besides their number, so that hot neighbours do not share the room of one fetch. */
    static List<List<Integer>> inGroups(List<Integer> lanes, LaneBounds shown, int most) {
        ToLongFunction<Integer> length = lane -> Math.min(
                Integer.MAX_VALUE, shown.end().get(lane) - shown.start().get(lane));
        long total = lanes.stream().mapToLong(length).sum();
        long base = total / lanes.size() + 1;
        return Slices.of(lanes, lane -> base + length.applyAsLong(lane), (total + base * lanes.size() - 1) / most + 1);
    }

    /**
     * Where memory is short there are fewer fetches, and not smaller ones. A lane whose next batch did not fit would have all its backlog
     * published at once, without segments.
     */
    private static List<BatchMemory> sharesFor(int fetches) {
        List<BatchMemory> shares = new ArrayList<>();
        for (boolean isShort = false; !isShort && shares.size() < fetches; ) {
            BatchMemory share = BatchMemory.takeShare(Math.min(BYTES_PER_FETCH, BYTES_PER_ROUND / fetches));
            isShort = share.bytes() < LEAST_PER_FETCH;
            share.resize(Math.max(share.bytes(), LEAST_PER_FETCH));
            shares.add(share);
        }
        return shares;
    }

    private static NewRecords of(
            LogStore store,
            LogTail fetched,
            Table table,
            Source log,
            BatchMemory memory,
            Decoding.@Nullable Screen screen) {
        List<StoreException> stopped = new ArrayList<>();
        LogTail tail = NewFieldScreen.apply(store, fetched, table, log, stopped::add);
        List<DecodedRange> decoded;
        try {
            decoded = Decoding.of(
                    tail,
                    Projection.all(table, log).showing(PassingLook.at(table, log)),
                    MOST_GROWTH * memory.bytes(),
                    screen);
        } catch (StoreException e) {
            if (screen != null) {
                throw e;
            }
            // Readers and the renderer will report it.

            decoded = List.of();
        }
        memory.resize(decoded.stream()
                .flatMap(range -> range.batches().stream())
                .mapToLong(Batch::heapBytes)
                .sum());
        List<LaneRange> grown = tail.grown().stream()
                .filter(range -> screen == null || !screen.stopped().containsKey(range.lane()))
                .toList();
        return new NewRecords(tail.identity(), grown, decoded, tail.left(), List.of(memory), stopped);
    }
}
