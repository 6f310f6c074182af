package io.fedcat.stores.core.key;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.stores.key.KeyMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Version} for each of many millions of keys. They lie in arrays of longs, three for a key and one for each column of its order,
 * which are half to four fifths full. It is safe for any number of threads.
 */
public final class KeyMap {
    /** Each grows by itself, so growing takes little time and little more memory. */
    private static final int SHARDS = 1024;

    private static final int LONGS_PER_LINE = 8;
    private static final int KEYS_PER_PREFETCH = 256;

    private static final int HIGH = 0;
    private static final int LOW = 1;
    private static final int ORIGIN = 2;
    private static final int ORDER = 3;

    /** Two flags lie below the origin's code. */
    private static final int USED = 1;

    private static final int ORDERED = 2;

    private static final AtomicLong MAPS = new AtomicLong();

    /** Keys that were copied from a map with the same slots would arrive in their order, and pile up. */
    private final long salt = (2 * MAPS.incrementAndGet() + 1) * 0x9E3779B97F4A7C15L;

    private final int width;
    private final KeyMemory.Share memory;
    private final Predicate<Origin> isGone;
    private final OriginCodes origins = new OriginCodes();
    private final Shard[] shards = new Shard[SHARDS];
    private final AtomicLong bytes = new AtomicLong();

    @SuppressWarnings("UnusedVariable") // Without it, the compiler would leave a prefetch's reads out.
    private long prefetched;

    /** One for a single piece of work, which may take half the heap by itself. */
    public KeyMap(int orderColumns) {
        this(orderColumns, new KeyMemory().reserve(0), origin -> false);
    }

    /** @param isGone tells the versions that may be forgotten when room is needed */
    public KeyMap(int orderColumns, KeyMemory.Share memory, Predicate<Origin> isGone) {
        this.memory = memory;
        this.width = ORDER + orderColumns;
        this.isGone = isGone;
        Arrays.setAll(shards, number -> new Shard(8 + number % 8));
    }

    /** About how many keys a map can hold in this process. */
    public static long mostKeys(int orderColumns) {
        return KeyMemory.BYTES / (2L * Long.BYTES * (ORDER + orderColumns));
    }

    public @Nullable Version get(Key key) {
        return shardOf(key).get(key);
    }

    /** @throws StoreException if its memory has no room */
    public void put(Key key, Version version) {
        shardOf(key).put(key, version);
    }

    /**
     * Brings the slots of a few thousand keys into the processor's cache. In this short loop the misses overlap, while a lookup waits for each.
     * It takes no lock, since what it reads is of no consequence.
     */
    public void prefetch(List<Key> keys) {
        long read = 0;
        for (Key key : keys) {
            long[] slots = shardOf(key).slots;
            if (slots.length > 0) {
                int at = firstSlot(slots, key.low());
                read += slots[at] + slots[Math.min(at + LONGS_PER_LINE, slots.length - 1)];
            }
        }
        prefetched = read;
    }

    /** Puts another map's versions, but for those of deleted keys. */
    public void putRowsOf(KeyMap other) {
        List<Key> keys = new ArrayList<>();
        List<Version> versions = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            other.shards[shard].forEach((key, version) -> {
                if (!version.isDeleted()) {
                    keys.add(key);
                    versions.add(version);
                }
            });
            if (keys.size() >= KEYS_PER_PREFETCH || shard == SHARDS - 1) {
                prefetch(keys);
                for (int i = 0; i < keys.size(); i++) {
                    put(keys.get(i), versions.get(i));
                }
                keys.clear();
                versions.clear();
            }
        }
    }

    /** As {@link Map#merge}. */
    public void merge(Key key, Version version, BinaryOperator<Version> choose) {
        Shard shard = shardOf(key);
        synchronized (shard) {
            Version known = shard.get(key);
            shard.put(key, known == null ? version : choose.apply(known, version));
        }
    }

    public void forEach(BiConsumer<Key, Version> action) {
        for (Shard shard : shards) {
            shard.forEach(action);
        }
    }

    public long size() {
        return Stream.of(shards).mapToLong(Shard::size).sum();
    }

    /** What it has taken of its memory. */
    public long bytes() {
        return bytes.get();
    }

    private int firstSlot(long[] slots, long low) {
        return width * (int) ((((low * salt) >>> Integer.SIZE) * (slots.length / width)) >>> Integer.SIZE);
    }

    private Shard shardOf(Key key) {
        return shards[(int) key.high() & (SHARDS - 1)];
    }

    private final class Shard {
        /** It differs among shards, so that they do not all grow in the same moment. */
        private final int leastSlots;

        private long[] slots = {};
        private int size;

        Shard(int leastSlots) {
            this.leastSlots = leastSlots;
        }

        synchronized int size() {
            return size;
        }

        synchronized @Nullable Version get(Key key) {
            int at = size == 0 ? -1 : find(key.high(), key.low());
            return at < 0 || slots[at + ORIGIN] == 0 ? null : versionAt(at);
        }

        synchronized void put(Key key, Version version) {
            if (5L * (size + 1) * width > 4L * slots.length) {
                makeRoom();
            }
            int at = find(key.high(), key.low());
            size += slots[at + ORIGIN] == 0 ? 1 : 0;
            slots[at + HIGH] = key.high();
            slots[at + LOW] = key.low();
            slots[at + ORIGIN] = (origins.pack(version.origin()) << 2)
                    | USED
                    | (version.order().isKnown() ? ORDERED : 0);
            version.order().write(slots, at + ORDER);
        }

        synchronized void forEach(BiConsumer<Key, Version> action) {
            for (int at = 0; at < slots.length; at += width) {
                if (slots[at + ORIGIN] != 0) {
                    action.accept(new Key(slots[at + HIGH], slots[at + LOW]), versionAt(at));
                }
            }
        }

        private Version versionAt(int at) {
            return new Version(
                    originAt(at),
                    (slots[at + ORIGIN] & ORDERED) == 0 ? Order.NONE : Order.read(slots, at + ORDER, width - ORDER));
        }

        private Origin originAt(int at) {
            return origins.unpack(slots[at + ORIGIN] >>> 2);
        }

        /** Where the key is, or else the free slot for it. */
        private int find(long high, long low) {
            int at = firstSlot(slots, low);
            while (slots[at + ORIGIN] != 0 && (slots[at + LOW] != low || slots[at + HIGH] != high)) {
                at = at + width == slots.length ? 0 : at + width;
            }
            return at;
        }

        private void makeRoom() {
            long[] old = slots;
            int[] kept = IntStream.range(0, old.length / width)
                    .map(slot -> slot * width)
                    .filter(at -> old[at + ORIGIN] != 0 && !isGone.test(originAt(at)))
                    .toArray();
            int length = Math.toIntExact(width * Math.max(leastSlots, kept.length * 15L / 8));
            long more = (long) Long.BYTES * (length - old.length);
            memory.add(more);
            bytes.addAndGet(more);
            slots = new long[length];
            size = kept.length;
            for (int at : kept) {
                System.arraycopy(old, at, slots, find(old[at + HIGH], old[at + LOW]), width);
            }
        }
    }
}
