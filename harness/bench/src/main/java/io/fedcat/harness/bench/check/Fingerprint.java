package io.fedcat.harness.bench.check;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.codec.Packing;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * 64 bits that depend on all of a table: its ids, schema, mappings, marks and bounds.
 *
 * <p>A client's next cut shares with its last whatever did not change, and both are immutable. So the next fingerprint
 * is made from the last, at a cost that follows the change. It is the same value as one made afresh.
 */
@SuppressWarnings("ReferenceEquality") // Being the same object is the cheap proof of being unchanged.
public final class Fingerprint {
    private static final long[] LANE_FACTORS = factors(Limits.LANES_PER_SOURCE);
    private static final long[] VECTOR_FACTORS = factors(3 * Limits.SOURCES_PER_TABLE);
    private static final ThreadLocal<long[]> SCRATCH = ThreadLocal.withInitial(() -> new long[LaneVector.CHUNK]);

    private final Table table;
    private final long layout;
    private final long lanes;
    private final long files;
    private final long value;

    private Fingerprint(Table table, long layout, long lanes, long files) {
        this.table = table;
        this.layout = layout;
        this.lanes = lanes;
        this.files = files;
        long hash = join(
                join(join(join(join(layout, lanes), files), table.id()), table.changedAt()),
                table.schema().id());
        for (Source source : table.sources()) {
            hash = source.bounds() instanceof LaneBounds own ? join(hash, own) : hash;
        }
        this.value = hash;
    }

    public static Fingerprint of(Table table) {
        return new Fingerprint(table, layoutOf(table), laneChange(null, table), filesOf(table));
    }

    /** The fingerprint of another version of the same table. */
    public Fingerprint next(Table other) {
        if (other == table) {
            return this;
        }
        return sharesSources(other)
                ? new Fingerprint(
                        other,
                        sharesLists(other) ? layout : layoutOf(other),
                        lanes + laneChange(table, other),
                        sharesFiles(other) ? files : filesOf(other))
                : of(other);
    }

    public Table table() {
        return table;
    }

    public long value() {
        return value;
    }

    private boolean sharesLists(Table other) {
        boolean same = other.schema().columns() == table.schema().columns();
        for (int i = 0; same && i < other.sources().size(); i++) {
            Source was = table.sources().get(i);
            Source is = other.sources().get(i);
            same = is.mapping() == was.mapping() && is.marks() == was.marks();
        }
        return same;
    }

    private boolean sharesFiles(Table other) {
        boolean same = true;
        for (int i = 0; same && i < other.sources().size(); i++) {
            Bounds is = other.sources().get(i).bounds();
            same = is instanceof LaneBounds || is == table.sources().get(i).bounds();
        }
        return same;
    }

    private static long filesOf(Table table) {
        long hash = 0;
        for (Source source : table.sources()) {
            hash = source.bounds() instanceof FileBounds own ? join(hash, own) : hash;
        }
        return hash;
    }

    private boolean sharesSources(Table other) {
        boolean same = other.name().equals(table.name())
                && other.sources().size() == table.sources().size();
        for (int i = 0; same && i < other.sources().size(); i++) {
            Source was = table.sources().get(i);
            Source is = other.sources().get(i);
            same = is.name().equals(was.name())
                    && is.kind() == was.kind()
                    && is.location().equals(was.location())
                    && is.fieldOffset() == was.fieldOffset();
        }
        return same;
    }

    /** They are odd, so that an error in any one lane changes the sum. */
    private static long[] factors(int count) {
        return new SplittableRandom(count)
                .longs(count)
                .map(factor -> factor | 1)
                .toArray();
    }

    private static long layoutOf(Table table) {
        long hash = join(join(0, table.name().namespace()), table.name().name());
        hash = join(hash, Column.PACKING, table.schema().columns());
        for (Source source : table.sources()) {
            hash = join(
                    join(join(join(hash, source.name()), source.kind().name()), source.location()),
                    source.fieldOffset());
            hash = join(hash, Field.PACKING, source.mapping());
            hash = join(hash, source.marks());
        }
        return hash;
    }

    /** How much the weighted sum of all bounds grows from one table, or none, to another with the same sources. */
    private static long laneChange(@Nullable Table from, Table to) {
        long[] scratch = SCRATCH.get();
        long sum = 0;
        for (int i = 0; i < to.sources().size(); i++) {
            if (to.sources().get(i).bounds() instanceof LaneBounds is) {
                LaneBounds was =
                        from == null ? LaneBounds.NONE : from.sources().get(i).lanes();
                sum += VECTOR_FACTORS[3 * i] * change(was.start(), is.start(), scratch)
                        + VECTOR_FACTORS[3 * i + 1] * change(was.end(), is.end(), scratch)
                        + VECTOR_FACTORS[3 * i + 2] * change(was.revision(), is.revision(), scratch);
            }
        }
        return sum;
    }

    private static long change(LaneVector from, LaneVector to, long[] differences) {
        long sum = 0;
        for (int lane = to.nextDifference(from, 0); lane < to.size(); lane = to.nextDifference(from, lane)) {
            int count = to.subtract(from, lane, differences);
            for (int i = 0; i < count; i++) {
                sum += LANE_FACTORS[lane + i] * differences[i];
            }
            lane += count;
        }
        for (int lane = to.size(); lane < from.size(); lane++) {
            sum -= LANE_FACTORS[lane] * from.get(lane);
        }
        return sum;
    }

    private static long join(long hash, MarkChain marks) {
        long oldest = change(LaneVector.EMPTY, marks.oldest(), SCRATCH.get());
        return join(join(join(hash, marks.oldest().size()), oldest), marks.checksumOfLinks());
    }

    private static long join(long hash, LaneBounds lanes) {
        return join(
                join(join(hash, lanes.start().size()), lanes.end().size()),
                lanes.revision().size());
    }

    private static long join(long start, FileBounds files) {
        Snapshot snapshot = files.snapshot();
        long hash = snapshot == null
                ? start
                : join(join(join(start, snapshot.id()), snapshot.metadata()), snapshot.schemaId());
        return join(hash, Manifest.PACKING, files.manifests());
    }

    /** A packed list is its bytes, so its items need not be built to be checked. */
    private static <T> long join(long hash, Packing<T> packing, List<T> items) {
        return join(join(hash, items.size()), PackedList.of(packing, items).checksum());
    }

    private static long join(long hash, String text) {
        return join(hash, text.hashCode());
    }

    private static long join(long hash, long more) {
        return Long.rotateLeft(hash + more + 1, 29) * 0x9E3779B97F4A7C15L;
    }
}
