package io.fedcat.engines.duckdb;

import io.fedcat.data.file.Seal;
import io.fedcat.stores.dead.LiveCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.FastRankRoaringBitmap;
import org.roaringbitmap.RoaringBitmap;

/** Lends one {@link LiveCopy} to queries. Those whose cuts have later deaths get a slot with them, which stays as it is until they end. */
final class SlotKeeper {
    /** For a query that may read all of the copy's rows. */
    static final int NO_SLOT = -1;

    private static final int BUFFER_BYTES = 32 << 10;

    private final Path path;
    private final LiveCopy copy;
    private final RoaringBitmap dropped;
    private final List<Slot> slots =
            IntStream.range(0, LiveCopy.SLOTS).mapToObj(number -> new Slot()).toList();

    private static final class Slot {
        /** The stored file's. It is empty while the slot has no use. */
        RoaringBitmap mask = new RoaringBitmap();

        Seal seal = new Seal(-1, List.of());
        int readers;
    }

    /** @param dropped the rows of the stored file that the copy lacks */
    SlotKeeper(Path path, LiveCopy copy, RoaringBitmap dropped) {
        this.path = path;
        this.copy = copy;
        this.dropped = dropped;
    }

    /**
     * It is empty if the copy lacks rows that are alive under this mask of the stored file, or if all slots are taken.
     *
     * @param atEnd is given what to run once the slot is no longer read
     * @throws IOException if the copy is gone or damaged
     */
    OptionalInt slotFor(RoaringBitmap mask, Consumer<Runnable> atEnd) throws IOException {
        if (!mask.contains(dropped)) {
            return OptionalInt.empty();
        }
        require(copy.seal());
        return mask.getLongCardinality() == dropped.getLongCardinality() ? OptionalInt.of(NO_SLOT) : take(mask, atEnd);
    }

    /** Reads every byte but the slots'. */
    void requireWhole() throws IOException {
        require(copy.wholeSeal());
    }

    private synchronized OptionalInt take(RoaringBitmap mask, Consumer<Runnable> atEnd) throws IOException {
        Slot slot = slots.stream()
                .filter(each -> each.mask.equals(mask))
                .findFirst()
                .orElse(null);
        if (slot == null) {
            slot = slots.stream().filter(each -> each.readers == 0).findFirst().orElse(null);
            if (slot == null) {
                return OptionalInt.empty();
            }
            slot.mask = new RoaringBitmap();
            slot.seal = copy.mark(slots.indexOf(slot), inCopy(RoaringBitmap.andNot(mask, dropped)));
            slot.mask = mask;
        }
        require(slot.seal);
        Slot taken = slot;
        taken.readers++;
        atEnd.accept(() -> giveBack(taken));
        return OptionalInt.of(slots.indexOf(taken));
    }

    private synchronized void giveBack(Slot slot) {
        slot.readers--;
    }

    /** The numbers that rows of the stored file have in the copy. */
    private RoaringBitmap inCopy(RoaringBitmap rows) {
        if (dropped.isEmpty()) {
            return rows;
        }
        RoaringBitmap counted = new FastRankRoaringBitmap();
        counted.or(dropped);
        RoaringBitmap moved = new RoaringBitmap();
        rows.forEach((int row) -> moved.add(row - (int) counted.rankLong(row)));
        return moved;
    }

    private void require(Seal seal) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            if (!seal.holdsFor(file, ByteBuffer.allocate(BUFFER_BYTES))) {
                throw new IOException(path + " is damaged");
            }
        }
    }
}
