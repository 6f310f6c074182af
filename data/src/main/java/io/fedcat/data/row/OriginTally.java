package io.fedcat.data.row;

import io.fedcat.model.change.LaneRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The origins of a file's rows as few runs, also if the file is sorted by something else. An origin that comes twice is in two. */
public final class OriginTally {
    /** A run of this length is passed on as it is. */
    private static final int LONG_RUN = 64;

    private record Lane(String source, int number) {}

    private final BiConsumer<String, LaneRange> onRun;
    private final Map<Lane, Roaring64NavigableMap> scattered = new LinkedHashMap<>();

    /** @param onRun is given a source, and positions in it */
    public OriginTally(BiConsumer<String, LaneRange> onRun) {
        this.onRun = onRun;
    }

    /** It passes over rows that have no origin. */
    public void add(Batch batch) {
        for (OriginRun run : OriginRun.allIn(batch)) {
            Origin first = run.first();
            if (first.equals(Origin.UNKNOWN)) {
                continue;
            }
            if (run.length() >= LONG_RUN) {
                onRun.accept(first.source(), run.entered());
                continue;
            }
            Roaring64NavigableMap seen = scattered.computeIfAbsent(
                    new Lane(first.source(), first.lane()), none -> new Roaring64NavigableMap());
            for (long position = first.position(); position < first.position() + run.length(); position++) {
                if (seen.contains(position)) {
                    onRun.accept(first.source(), LaneRange.of(first.lane(), position, position + 1));
                }
                seen.addLong(position);
            }
        }
    }

    /** Passes on the runs that it has held back. */
    public void finish() {
        scattered.forEach((lane, seen) -> {
            long from = seen.first();
            long to = from;
            for (LongIterator positions = seen.getLongIterator(); positions.hasNext(); to++) {
                long position = positions.next();
                if (position != to) {
                    onRun.accept(lane.source, LaneRange.of(lane.number, from, to));
                    from = position;
                    to = position;
                }
            }
            onRun.accept(lane.source, LaneRange.of(lane.number, from, to));
        });
        scattered.clear();
    }
}
