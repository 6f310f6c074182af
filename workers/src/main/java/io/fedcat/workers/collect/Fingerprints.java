package io.fedcat.workers.collect;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.change.LaneRange;
import io.fedcat.workers.collect.ColumnHistory.Likeness;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Hashes of the values of some rows that have left a source, by origin, against which their copies are tested. */
final class Fingerprints {
    private static final int BLOCK = 64;

    /** The lowest bits of a stored hash hold the ordinal of its likeness, so 0 matches anything. */
    private static final int LIKENESS_BITS = 3;

    private static final List<Likeness> LIKENESSES = List.of(Likeness.values());

    private record Block(String source, int lane, long number) {}

    private final ColumnHistory history;

    /** The places of the columns that share a hash. Those that changed while these rows moved have one each. */
    private final List<int[]> groups = new ArrayList<>();

    private final Map<Block, int[]> blocks = new HashMap<>();
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    /** @param moved the positions that the rows had in their source */
    Fingerprints(ColumnHistory history, List<LaneRange> moved) {
        this.history = history;
        Map<Integer, List<Integer>> byGroup = IntStream.range(0, history.columns())
                .boxed()
                .collect(Collectors.groupingBy(column -> moved.stream()
                                .allMatch(
                                        range -> history.likeness(column, range.lane(), range.from()) == Likeness.EQUAL)
                        ? -1
                        : column));
        byGroup.values()
                .forEach(group ->
                        groups.add(group.stream().mapToInt(Integer::intValue).toArray()));
    }

    /** About how much of the heap each row takes. */
    int bytesPerRow() {
        return Integer.BYTES * (groups.size() + 1);
    }

    /** @param row as its source has it. If it has no values, any copy will do. */
    void add(int lane, Row row) {
        if (row.values().isEmpty()) {
            return;
        }
        int[] hashes = blocks.computeIfAbsent(blockOf(row.origin()), any -> new int[BLOCK * groups.size()]);
        int slot = slotOf(row.origin());
        for (int[] group : groups) {
            Likeness likeness = history.likeness(group[0], lane, row.position());
            if (likeness == Likeness.NEAR && row.get(group[0]) instanceof Double wide && isBetweenFloats(wide)) {
                hashes[slot++] = hashOfLower((float) Math.nextDown(wide));
            } else {
                hashes[slot++] = isExcused(likeness, row, group) ? 0 : hash(likeness, row, group);
            }
        }
    }

    boolean match(Row copy) {
        int[] hashes = blocks.get(blockOf(copy.origin()));
        if (hashes == null) {
            return true;
        }
        int slot = slotOf(copy.origin());
        for (int[] group : groups) {
            int expected = hashes[slot++];
            if (expected != 0 && (copy.values().isEmpty() || !matches(copy, group, expected))) {
                return false;
            }
        }
        return true;
    }

    private boolean matches(Row copy, int[] group, int expected) {
        Likeness likeness = LIKENESSES.get(expected & LIKENESS_BITS);
        if (likeness == Likeness.BETWEEN && copy.get(group[0]) instanceof Double wide) {
            return hashOfLower(wide.floatValue()) == expected
                    || hashOfLower(Math.nextDown(wide.floatValue())) == expected;
        }
        return isExcused(likeness, copy, group) || hash(likeness, copy, group) == expected;
    }

    private static boolean isExcused(Likeness likeness, Row row, int[] group) {
        return likeness == Likeness.ANY || (likeness != Likeness.EQUAL && row.get(group[0]) == null);
    }

    private static boolean isBetweenFloats(double value) {
        return (float) Math.nextDown(value) < (float) Math.nextUp(value);
    }

    private int hashOfLower(float lower) {
        checksum.reset();
        update(Float.floatToIntBits(lower));
        return tagged(Likeness.BETWEEN);
    }

    private int tagged(Likeness likeness) {
        return ((int) checksum.getValue() & ~LIKENESS_BITS) | LIKENESSES.indexOf(likeness);
    }

    private int hash(Likeness likeness, Row row, int[] group) {
        checksum.reset();
        for (int column : group) {
            Object value = row.get(column);
            checksum.update(value == null ? 0 : 1);
            if (value instanceof Long || value instanceof Integer) {
                update(((Number) value).longValue());
            } else if (value instanceof Double wide) {
                update(Double.doubleToLongBits(likeness == Likeness.NEAR ? wide.floatValue() : wide.doubleValue()));
            } else if (value instanceof Instant time) {
                update(time.getEpochSecond());
                update(time.getNano());
            } else if (value != null) {
                byte[] text = Values.text(value).getBytes(UTF_8);
                update(text.length);
                checksum.update(text);
            }
        }
        return tagged(likeness);
    }

    private void update(long value) {
        checksum.update(number.clear().putLong(0, value));
    }

    private int slotOf(Origin origin) {
        return Math.floorMod(origin.position(), BLOCK) * groups.size();
    }

    private static Block blockOf(Origin origin) {
        return new Block(origin.source(), origin.lane(), Math.floorDiv(origin.position(), BLOCK));
    }
}
