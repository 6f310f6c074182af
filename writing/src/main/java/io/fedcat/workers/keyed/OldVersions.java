package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a statement's new rows replace in a plain table, by the numbers of those. Keying that table ranks one statement's rows by
 * their positions, so those of one key must be added in the order of their old versions. One thread may fill it.
 */
public final class OldVersions {
    private static final int NONE = -1;

    /** Each lane that it has met, as its position 0. */
    private final List<Origin> lanes = new ArrayList<>();

    private final Map<Origin, Integer> placesOfLanes = new HashMap<>();
    private int[] inLane = {};
    private long[] positions = {};

    public void put(int number, Origin old) {
        if (number >= inLane.length) {
            int filled = inLane.length;
            inLane = Arrays.copyOf(inLane, 2 * number + 1);
            positions = Arrays.copyOf(positions, inLane.length);
            Arrays.fill(inLane, filled, inLane.length, NONE);
        }
        inLane[number] = placesOfLanes.computeIfAbsent(old.plus(-old.position()), lane -> {
            lanes.add(lane);
            return lanes.size() - 1;
        });
        positions[number] = old.position();
    }

    private @Nullable Origin of(int number) {
        return (number >= inLane.length || inLane[number] == NONE)
                ? null
                : lanes.get(inLane[number]).plus(positions[number]);
    }

    /** The rows' numbers, the oldest first. It is empty if their order does not matter, since no two have one key. */
    public int[] byAge(Table table, List<Batch> added) {
        if (lanes.isEmpty()) {
            return new int[0];
        }
        KeyReader keys = new KeyReader(table.schema(), table.schema().columns());
        long[] hashes = added.stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.size())
                        .mapToLong(row -> keys.key(batch, row).low()))
                .sorted()
                .toArray();
        if (IntStream.range(1, hashes.length).noneMatch(i -> hashes[i] == hashes[i - 1])) {
            return new int[0];
        }
        Comparator<Version> byAge = Duplicates.byAge(table);
        List<Origin> ranked = lanes.stream()
                .sorted(Comparator.comparing(lane -> new Version(lane, Order.NONE), byAge))
                .toList();
        int[] ranks = new int[lanes.size()];
        IntStream.range(0, ranks.length)
                .forEach(rank -> ranks[requireNonNull(placesOfLanes.get(ranked.get(rank)))] = rank);
        return IntStream.range(0, hashes.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(
                                number -> of(number) == null ? ranks.length : ranks[inLane[number]])
                        .thenComparingLong(number -> number < positions.length ? positions[number] : 0))
                .mapToInt(number -> number)
                .toArray();
    }
}
