package io.fedcat.workers.collect;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Values;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * For each block of some moved positions, the hashes of the source's rows less those of their copies. A hash covers the origin too, so a
 * block comes to zero only if each row has exactly one equal copy. It is safe for any number of threads.
 */
final class BlockSums {
    private static final int BLOCK = 4096;
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private static final class Lane {
        final LaneRange range;
        final long[] hashes;
        final int[] rows;
        final boolean[] unread;
        long copiedBelow;

        Lane(LaneRange range) {
            this.range = range;
            this.hashes = new long[blockOf(range.to() - 1) + 1];
            this.rows = new int[hashes.length];
            this.unread = new boolean[hashes.length];
            this.copiedBelow = range.from();
        }

        int blockOf(long position) {
            return Math.toIntExact((position - range.from()) / BLOCK);
        }

        long startOf(int block) {
            return range.from() + (long) BLOCK * block;
        }

        boolean isInDoubt(int block) {
            return hashes[block] != 0 || rows[block] != 0 || unread[block];
        }
    }

    private final String source;
    private final Map<Integer, Lane> lanes = new TreeMap<>();

    /** No writer can choose values whose hashes cancel out. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    /** @param moved at most one for each lane, and none empty */
    BlockSums(String source, List<LaneRange> moved) {
        this.source = source;
        moved.forEach(range -> lanes.put(range.lane(), new Lane(range)));
    }

    void addOriginals(Batch batch) {
        add(batch, hashesOf(batch), 1);
    }

    /** Rows with other origins are passed over. */
    void addCopies(Batch batch) {
        add(batch, hashesOf(batch), -1);
    }

    synchronized void noteUnread(LaneRange range) {
        Lane lane = Objects.requireNonNull(lanes.get(range.lane()));
        Arrays.fill(lane.unread, lane.blockOf(range.from()), lane.blockOf(range.to() - 1) + 1, true);
    }

    /** Of each lane, the whole blocks below the last copy that was added. */
    synchronized List<LaneRange> copied() {
        return lanes.values().stream()
                .map(lane -> lane.range.upTo(lane.startOf(lane.blockOf(lane.copiedBelow))))
                .toList();
    }

    /** How many copies the blocks lack. */
    synchronized long lacking() {
        return lanes.values().stream()
                .flatMapToInt(lane -> IntStream.of(lane.rows))
                .mapToLong(rows -> Math.max(0, rows))
                .sum();
    }

    /** Of each lane that has any, from its first block in doubt to its last. */
    synchronized List<LaneRange> inDoubt() {
        List<LaneRange> ranges = new ArrayList<>();
        for (Lane lane : lanes.values()) {
            int[] blocks = IntStream.range(0, lane.hashes.length)
                    .filter(lane::isInDoubt)
                    .toArray();
            if (blocks.length > 0) {
                ranges.add(
                        lane.range.onFrom(lane.startOf(blocks[0])).upTo(lane.startOf(blocks[blocks.length - 1] + 1)));
            }
        }
        return ranges;
    }

    private synchronized void add(Batch batch, long[] hashes, int sign) {
        Lane lane = null;
        for (int row = 0; row < batch.size(); row++) {
            if (lane == null || lane.range.lane() != batch.originLane(row)) {
                lane = lanes.get(batch.originLane(row));
            }
            long position = batch.originPosition(row);
            if (lane != null
                    && position >= lane.range.from()
                    && position < lane.range.to()
                    && source.equals(batch.originSource(row))) {
                int block = lane.blockOf(position);
                lane.hashes[block] += sign * hashes[row];
                lane.rows[block] += sign;
                if (sign < 0 && position >= lane.copiedBelow) {
                    lane.copiedBelow = position + 1;
                }
            }
        }
    }

    private long[] hashesOf(Batch batch) {
        long[] hashes = new long[batch.size()];
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = mix(seed, batch.originPosition(row));
        }
        for (BatchColumn column : batch.columns()) {
            if (column instanceof NumberColumn numbers) {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] = mix(hashes[row], numbers.bits(row)) + (numbers.isNull(row) ? seed : 0);
                }
            } else if (column instanceof BytesColumn bytes) {
                mixIn(bytes, hashes);
            } else {
                for (int row = 0; row < hashes.length; row++) {
                    Object value = column.get(row);
                    hashes[row] = mix(
                            hashes[row],
                            value == null ? seed : Digest.of(Values.text(value).getBytes(UTF_8)));
                }
            }
        }
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = mix(hashes[row], seed);
        }
        return hashes;
    }

    private static void mixIn(BytesColumn bytes, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            int length = bytes.length(row);
            long hash = mix(hashes[row], bytes.isNull(row) ? -1 : length);
            for (int from = 0; from < length; from += Long.BYTES) {
                hash = mix(hash, bytes.eightBytes(row, from));
            }
            hashes[row] = hash;
        }
    }

    /** Both halves of a product, as in wyhash, so that each bit of the value reaches all of the result. */
    private static long mix(long hash, long value) {
        long both = hash ^ value;
        return Math.multiplyHigh(both, GOLDEN) ^ (both * GOLDEN);
    }
}
