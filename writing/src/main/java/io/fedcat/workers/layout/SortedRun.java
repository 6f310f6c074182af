package io.fedcat.workers.layout;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.FileRange;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Gathering;
import io.fedcat.model.schema.ColumnType;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** As many sorted rows as one thread may hold, in small blocks, which lie in the heap or in a local file. Any threads may read them. */
final class SortedRun {
    static final int BLOCK_BYTES = 128 << 10;

    /** A block with fewer does not end with its partition. */
    private static final int LEAST_BLOCK_ROWS = 64;

    /** Its rows' ordinals are consecutive. */
    static final class Block {
        final long[] first;
        final long[] last;
        final long bytes;
        private @Nullable Batch held;
        private long start;
        private int length;

        private Block(long[] first, long[] last, long bytes) {
            this.first = first;
            this.last = last;
            this.bytes = bytes;
        }
    }

    private final SortKey key;
    private final List<ColumnType> types;
    private final @Nullable Path file;
    private final List<Block> blocks = new ArrayList<>();
    private final List<String> sources = new ArrayList<>();

    /** @param file null to keep the rows in the heap */
    SortedRun(SortKey key, List<ColumnType> types, SortedRows rows, long bytes, long firstOrdinal, @Nullable Path file)
            throws IOException {
        this.key = key;
        this.types = types;
        this.file = file;
        int mostRows = (int) Math.max(1, Math.min(Batch.MAX_ROWS, (long) BLOCK_BYTES * rows.size() / bytes));
        // Otherwise the blocks of like runs would begin at about the same keys, and tell little of what lies in
        // between.
        int room = 1 + new SplittableRandom(firstOrdinal).nextInt(mostRows);
        ByteBuffer buffer = ByteBuffer.allocate(0);
        try (OutputStream out = file == null
                ? OutputStream.nullOutputStream()
                : new BufferedOutputStream(Files.newOutputStream(file), BLOCK_BYTES)) {
            long written = 0;
            for (int from = 0, to; from < rows.size(); from = to, room = mostRows) {
                to = Math.min(from + room, rows.endOfPartition(Math.min(from + LEAST_BLOCK_ROWS, rows.size()) - 1));
                Batch batch = rows.slice(from, to);
                Block block = new Block(
                        key.of(batch, 0, firstOrdinal + from),
                        key.of(batch, batch.size() - 1, firstOrdinal + to - 1),
                        batch.heapBytes());
                blocks.add(block);
                if (file == null) {
                    block.held = batch;
                    continue;
                }
                buffer = buffer.capacity() < block.bytes
                        ? ByteBuffer.allocate(Math.toIntExact(block.bytes)).order(ByteOrder.nativeOrder())
                        : buffer.clear();
                batch.write(buffer, this::codeOf);
                out.write(buffer.array(), buffer.arrayOffset(), buffer.position());
                block.start = written;
                block.length = buffer.position();
                written += block.length;
            }
        }
    }

    List<Block> blocks() {
        return blocks;
    }

    /** Adds the blocks that have keys from one on and below another, and references to those rows. */
    void read(long[] from, long @Nullable [] to, List<Batch> batches, IntConsumer references) throws IOException {
        int first = firstWhere(blocks.size(), i -> Arrays.compare(blocks.get(i).last, from) >= 0);
        int end = firstWhere(blocks.size(), i -> to != null && Arrays.compare(blocks.get(i).first, to) >= 0);
        try (FileChannel in = file == null || first >= end ? null : FileChannel.open(file)) {
            for (int i = first; i < end; i++) {
                Block block = blocks.get(i);
                Batch batch = in == null ? requireNonNull(block.held) : read(in, block);
                int endRow = to == null ? batch.size() : firstFrom(to, block, batch);
                int firstRow = firstFrom(from, block, batch);
                boolean isMostlyOthers = 2 * (endRow - firstRow) < batch.size();
                int dropped = isMostlyOthers ? firstRow : 0;
                for (int row = firstRow; row < endRow; row++) {
                    references.accept(Gathering.reference(batches.size(), row - dropped));
                }
                batches.add(isMostlyOthers ? batch.filter(row -> row >= firstRow && row < endRow) : batch);
            }
        }
    }

    private Batch read(FileChannel in, Block block) throws IOException {
        byte[] bytes = new byte[block.length];
        new DataInputStream(new FileRange(in, block.start, block.start + block.length)).readFully(bytes);
        return Batch.read(ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()), types, sources::get);
    }

    private int firstFrom(long[] bound, Block block, Batch batch) {
        long ordinal = block.first[key.words()];
        return firstWhere(batch.size(), row -> Arrays.compare(key.of(batch, row, ordinal + row), bound) >= 0);
    }

    /** @param test passes every index after one that it passes. Mostly it passes all or none. */
    private static int firstWhere(int count, IntPredicate test) {
        if (count == 0 || test.test(0)) {
            return 0;
        }
        int low = test.test(count - 1) ? 1 : count;
        for (int high = count - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int codeOf(String source) {
        if (!sources.contains(source)) {
            sources.add(source);
        }
        return sources.indexOf(source);
    }
}
