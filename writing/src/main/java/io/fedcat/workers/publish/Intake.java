package io.fedcat.workers.publish;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.Block;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets a block's {@link NewRecords}, round after round, by as many fetches at once as their amount calls for. While there is a backlog,
 * it fetches and decodes the next round's as the last are being written. One thread at a time may use it.
 */
final class Intake implements AutoCloseable {
    /** A few megabytes of records. Fewer are not worth a fetch of their own. */
    private static final long VALUES_PER_FETCH = 400_000;

    /** @param expected the cut that the round under way is to bring about */
    private record Ahead(Table expected, CompletableFuture<NewRecords> records) {}

    private final Stores stores;
    private final Block block;
    private long expectedPositions;
    private @Nullable Ahead ahead;

    Intake(Stores stores, Block block) {
        this.stores = stores;
        this.block = block;
    }

    /** Notes how many positions wait. */
    void expect(long positions) {
        expectedPositions = positions;
    }

    /** For records that have been fetched already. */
    NewRecords of(LogTail seen, Table table, Decoding.@Nullable Screen screen) {
        return NewRecords.of(storeOf(table), seen, table, table.source(block.source()), screen);
    }

    NewRecords next(Table table, Decoding.@Nullable Screen screen) {
        if (screen != null) {
            close();
        }
        NewRecords records = takeAhead(table)
                .orElseGet(() -> NewRecords.of(storeOf(table), table, block, fetches(table), Segments.THREADS, screen));
        expect(records.positions() + records.left());
        return records;
    }

    /** Begins with the records that follow these, which are about to be published. They are not screened. */
    void readAhead(Table table, NewRecords records) {
        Source log = table.source(block.source());
        Table expected = table.with(log.with(LaneRange.appended(log.lanes(), records.grown())));
        LogStore store = storeOf(table);
        int fetches = fetches(table);
        ahead = new Ahead(
                expected,
                CompletableFuture.supplyAsync(
                        () -> NewRecords.of(store, expected, block, fetches, Segments.THREADS, null),
                        Segments.THREADS));
    }

    /** Drops what was read ahead. */
    @Override
    public void close() {
        if (ahead != null) {
            var unused = ahead.records.thenAccept(NewRecords::close);
            ahead = null;
        }
    }

    /** After a failure it is empty, and the round's own fetch meets that again if it lasts. */
    private Optional<NewRecords> takeAhead(Table table) {
        Ahead read = ahead;
        if (read == null || !readsTheSame(read.expected, table)) {
            close();
            return Optional.empty();
        }
        ahead = null;
        return read.records
                .thenApply(Optional::of)
                .exceptionally(failure -> Optional.empty())
                .join();
    }

    /** A location, a mapping and the treatment of bad records change only with the schema's id. */
    private boolean readsTheSame(Table expected, Table table) {
        LaneBounds hoped = expected.source(block.source()).lanes();
        LaneBounds shown = table.source(block.source()).lanes();
        return expected.schema().id() == table.schema().id()
                && Objects.equals(hoped.identity(), shown.identity())
                && block.lanes()
                        .allMatch(lane -> hoped.end().get(lane) == shown.end().get(lane)
                                && hoped.revisionOf(lane) == shown.revisionOf(lane));
    }

    private int fetches(Table table) {
        double values = (double) expectedPositions * table.schema().columns().size();
        return (int) Math.min(NewRecords.MOST_FETCHES, 1 + values / VALUES_PER_FETCH);
    }

    private LogStore storeOf(Table table) {
        return stores.log(table, table.source(block.source()));
    }
}
