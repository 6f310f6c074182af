package io.fedcat.server.monitor;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Since when each lane of one source has held positions without a hand-off.
 *
 * @param start where the lanes started at the last look
 * @param sinceMs on the catalog clock, or {@link #EMPTY} for a lane that holds nothing
 * @param earliestMs the least of those
 * @param positions how many all the lanes hold
 */
public record SourceLag(
        TableName table,
        String source,
        SourceKind kind,
        LaneVector start,
        LaneVector sinceMs,
        long earliestMs,
        double positions) {
    private static final long EMPTY = Long.MAX_VALUE;
    private static final List<SourceKind> KINDS = List.of(SourceKind.values());

    static SourceLag of(TableName table, Source source, @Nullable SourceLag before, long nowMs) {
        LaneBounds lanes = source.lanes();
        long[] sinceMs = new long[lanes.count()];
        double positions = 0;
        for (int lane = 0; lane < sinceMs.length; lane++) {
            long start = lanes.start().get(lane);
            long held = lanes.end().get(lane) - start;
            positions += (double) held;
            sinceMs[lane] = held == 0 ? EMPTY : before == null ? nowMs : before.since(lane, start, nowMs);
        }
        long earliestMs = Arrays.stream(sinceMs).min().orElse(EMPTY);
        return new SourceLag(
                table, source.name(), source.kind(), lanes.start(), LaneVector.of(sinceMs), earliestMs, positions);
    }

    /** An empty lane takes a byte, since its start does not matter. */
    void write(ByteWriter out) {
        out.text(source).number(KINDS.indexOf(kind)).number(start.size());
        out.number(Long.reverseBytes(Double.doubleToLongBits(positions)));
        for (int lane = 0; lane < start.size(); lane++) {
            boolean holds = sinceMs.get(lane) != EMPTY;
            out.flag(holds);
            if (holds) {
                out.number(start.get(lane)).number(sinceMs.get(lane));
            }
        }
    }

    static SourceLag read(TableName table, ByteReader in) {
        String source = in.commonText();
        SourceKind kind = in.oneOf(KINDS);
        long[] start = new long[in.upTo(Limits.LANES_PER_SOURCE)];
        double positions = Double.longBitsToDouble(Long.reverseBytes(in.number()));
        long[] sinceMs = new long[start.length];
        long earliestMs = EMPTY;
        for (int lane = 0; lane < start.length; lane++) {
            boolean holds = in.flag();
            start[lane] = holds ? in.number() : 0;
            sinceMs[lane] = holds ? in.number() : EMPTY;
            earliestMs = Math.min(earliestMs, sinceMs[lane]);
        }
        return new SourceLag(table, source, kind, LaneVector.of(start), LaneVector.of(sinceMs), earliestMs, positions);
    }

    public long longestMs(long nowMs) {
        return Math.max(0, nowMs - earliestMs);
    }

    LaneVector lagMs(long nowMs) {
        return LaneVector.of(Arrays.stream(sinceMs.toArray())
                .map(since -> Math.max(0, nowMs - since))
                .toArray());
    }

    private long since(int lane, long startNow, long nowMs) {
        boolean unmoved = lane < start.size() && start.get(lane) == startNow;
        return unmoved ? Math.min(sinceMs.get(lane), nowMs) : nowMs;
    }
}
