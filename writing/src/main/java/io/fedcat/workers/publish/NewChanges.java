package io.fedcat.workers.publish;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.FieldLook;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.cached.Omissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The new records of a keyed table's log. They are decoded on all cores as far as they fit in memory, and the rest as it is read. */
final class NewChanges {
    private final LogTail tail;
    private final ChangeRecords format;
    private final Projection columns;
    private final Map<Integer, DecodedRange> decoded = new HashMap<>();

    NewChanges(LogTail tail, ChangeRecords format, Undecodable misfits, @Nullable FieldLook look, BatchMemory memory) {
        this.columns = format.decoded().asking(misfits).showing(look);
        this.tail = tail;
        this.format = format;
        Decoding.of(tail, columns, NewRecords.MOST_GROWTH * memory.bytes())
                .forEach(part -> decoded.put(part.range().lane(), part));
        memory.resize(decoded.values().stream()
                .flatMap(part -> part.batches().stream())
                .mapToLong(Batch::heapBytes)
                .sum());
    }

    ChangeRecords format() {
        return format;
    }

    @Nullable
    String identity() {
        return tail.identity();
    }

    /** Throws what ended the decoding of a range early, unless that was the lack of room. */
    void requireNoKnownFailure(LaneRange range) {
        try (BatchReader rest = rest(range)) {
            var unused = rest.next();
        }
    }

    /** All the records of one of the ranges. */
    BatchReader read(LaneRange range) {
        return BatchReader.concat(
                List.<Supplier<BatchReader>>of(inHeap(range)::reader, () -> rest(range)), Supplier::get);
    }

    /** What any reader would get of these ranges. The losers are among them, since another try at the commit may find other losers. */
    NewRecords asRows(List<LaneRange> grown) {
        List<DecodedRange> rows = grown.stream()
                .map(this::inHeap)
                .filter(part -> part.range().length() > 0)
                .map(part -> new DecodedRange(
                        part.range(),
                        part.batches().stream()
                                .map(format::rowsOf)
                                .filter(batch -> batch.size() > 0)
                                .toList(),
                        part.omissions()))
                .toList();
        return new NewRecords(tail.identity(), List.copyOf(grown), rows, tail.left(), List.of(), List.of());
    }

    private DecodedRange inHeap(LaneRange range) {
        return decoded.getOrDefault(
                range.lane(), new DecodedRange(range.upTo(range.from()), List.of(), Omissions.NONE));
    }

    private BatchReader rest(LaneRange range) {
        LaneRange rest = range.onFrom(inHeap(range).range().to());
        return rest.length() == 0 ? BatchReader.empty() : tail.reader(columns).apply(rest);
    }
}
