package io.fedcat.catalog.retention;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.util.Map;
import org.pcollections.TreePMap;

/**
 * The oldest version that may be pinned. It trails the newest by the retention time, which is how serving a cut pins
 * it without a write.
 *
 * @param retentionMs it never falls, because cuts that were served were promised the time then in force
 * @param marks for some versions, a clock reading by which every lower one had been superseded. The first mark is the
 *     newest that is old enough, so it is where the horizon would be without named pins.
 */
public record Horizon(long version, long retentionMs, TreePMap<Long, Long> marks) {
    public static final Horizon START = at(0);

    private static final long MIN_MARGIN_MS = 1000;
    private static final int MARGINS_IN_RETENTION = 20;

    /** That of a catalog which has had no version but this. */
    public static Horizon at(long version) {
        return new Horizon(version, 0, TreePMap.singleton(version, 0L));
    }

    public void requireRetained(long wanted) {
        if (wanted < version) {
            throw ErrorCode.BELOW_HORIZON.exception(
                    "expected a version from the horizon, %d, on; found %d, whose data may be gone", version, wanted);
        }
    }

    /** Where the horizon would be if there were no named pins. */
    public long withoutPins() {
        return marks.firstKey();
    }

    public Horizon retaining(long wantedMs) {
        return wantedMs > retentionMs ? new Horizon(version, wantedMs, marks) : this;
    }

    /** Notes that no version below {@code applied} is served as the newest from {@code clockMs} on. */
    public Horizon marked(long clockMs, long applied) {
        return applied > marks.lastKey() ? new Horizon(version, retentionMs, marks.plus(applied, clockMs)) : this;
    }

    public Horizon advance(long clockMs, long oldestPinned) {
        // The margin is for clocks that run at slightly different rates, and for replies under way.
        long marginMs = Math.max(MIN_MARGIN_MS, retentionMs / MARGINS_IN_RETENTION);
        long oldEnough = marks.firstKey();
        for (Map.Entry<Long, Long> mark : marks.entrySet()) {
            if (clockMs - mark.getValue() - marginMs < retentionMs) {
                break;
            }
            oldEnough = mark.getKey();
        }
        return new Horizon(Math.max(version, Math.min(oldEnough, oldestPinned)), retentionMs, marks.tailMap(oldEnough));
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(version).number(retentionMs);
        out.items(marks.entrySet(), (item, mark) -> item.number(mark.getKey()).number(mark.getValue()));
    }

    public static Horizon read(FrameReader in) throws IOException {
        ByteReader header = in.item();
        long version = header.number();
        long retentionMs = header.number();
        TreePMap<Long, Long> marks = TreePMap.empty();
        for (Map.Entry<Long, Long> mark : in.items(item -> Map.entry(item.number(), item.number()))) {
            marks = marks.plus(mark.getKey(), mark.getValue());
        }
        BrokenInvariant.unless(!marks.isEmpty() && version <= marks.firstKey(), "a mark to justify it", "the horizon");
        return new Horizon(version, retentionMs, marks);
    }
}
