package io.fedcat.catalog.collections;

import io.fedcat.model.codec.MemorySum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable map in which four bits of a key's hash choose each branch. Among a million keys a change copies five or six small
 * arrays, and a look-up compares one key. Keys that are made to collide cost no more than in a tree.
 */
@SuppressWarnings("unchecked") // Only put stores keys and values, and it takes them with their types.
public final class HashTrie<K extends Comparable<K>, V> {
    private static final int BITS = 4;
    private static final int WAYS = 1 << BITS;

    /** After its ways, a branch has the {@link Mark} of its last change. */
    private static final int MARK = WAYS;

    /** Absent, a branch, a {@link Leaf} or a {@link Crowd}. */
    private final @Nullable Object root;

    private final Mark newest;

    /**
     * When a branch was changed, by the caller's count, which never goes back. An {@link Editor} may still change those with its own.
     */
    private static final class Mark {
        private final long time;
        private final long inverse;

        Mark(long time) {
            this.time = time;
            this.inverse = ~time;
        }

        /** A flipped bit could otherwise hide changes. */
        long time() {
            MemorySum.require(~inverse, time, "an index");
            return time;
        }
    }

    private record Leaf(int hash, Object key, Object value) {}

    /** Several keys with one hash. */
    private record Crowd<K, V>(int hash, TreePMap<K, V> entries) {}

    private HashTrie(@Nullable Object root, Mark newest) {
        this.root = root;
        this.newest = newest;
    }

    public static <K extends Comparable<K>, V> HashTrie<K, V> empty() {
        return new HashTrie<>(null, new Mark(0));
    }

    public @Nullable V get(K key) {
        return (V) find(root, key);
    }

    /**
     * The values of many keys, in their order, without those that are absent. It takes each step for all the keys before the next, so
     * the processor waits for many places in memory at once.
     */
    public List<V> getAll(List<K> keys) {
        int[] hashes = new int[keys.size()];
        @Nullable Object[] nodes = new Object[keys.size()];
        for (int i = 0; i < nodes.length; i++) {
            hashes[i] = hashOf(keys.get(i));
            nodes[i] = root;
        }
        boolean deeper = true;
        for (int shift = 0; deeper; shift += BITS) {
            deeper = false;
            for (int i = 0; i < nodes.length; i++) {
                Object node = nodes[i];
                if (node != null && node.getClass() == Object[].class) {
                    nodes[i] = ((Object[]) node)[(hashes[i] >>> shift) & (WAYS - 1)];
                    deeper = true;
                }
            }
        }
        List<V> values = new ArrayList<>(nodes.length);
        for (int i = 0; i < nodes.length; i++) {
            Object value = valueIn(nodes[i], hashes[i], keys.get(i));
            if (value != null) {
                values.add((V) value);
            }
        }
        return values;
    }

    public HashTrie<K, V> plus(K key, V value) {
        return new HashTrie<>(put(root, 0, hashOf(key), key, value, newest, false), newest);
    }

    /** Likewise, at a time that {@link #forEachPerhapsPutAfter} can ask for. */
    public HashTrie<K, V> plus(K key, V value, long time) {
        Mark mark = time > newest.time() ? new Mark(time) : newest;
        return new HashTrie<>(put(root, 0, hashOf(key), key, value, mark, false), mark);
    }

    public HashTrie<K, V> minus(K key) {
        return new HashTrie<>(put(root, 0, hashOf(key), key, null, newest, false), newest);
    }

    /** In an order that depends only on the keys. */
    public void forEach(BiConsumer<K, V> visitor) {
        visit(root, Long.MIN_VALUE, visitor);
    }

    /** Visits in that order the entries that were put after a time, and their neighbours. */
    public void forEachPerhapsPutAfter(long time, BiConsumer<K, V> visitor) {
        visit(root, time, visitor);
    }

    /** The order of {@link #forEach}. */
    public static <K extends Comparable<K>> Comparator<K> order() {
        return Comparator.<K>comparingLong(key -> pathOf(hashOf(key))).thenComparing(Comparator.naturalOrder());
    }

    /** Starts a changed copy. */
    public Editor<K, V> edit() {
        return edit(0);
    }

    /** Likewise, with its changes at that time. */
    public Editor<K, V> edit(long time) {
        return new Editor<>(root, Math.max(time, newest.time()));
    }

    /** Copies each branch only the first time that it changes. One thread uses it. */
    public static final class Editor<K extends Comparable<K>, V> {
        private Mark mark;
        private @Nullable Object root;

        private Editor(@Nullable Object root, long time) {
            this.root = root;
            this.mark = new Mark(time);
        }

        public @Nullable V get(K key) {
            return (V) find(root, key);
        }

        /** @param value null to remove the key */
        public void set(K key, @Nullable V value) {
            root = put(root, 0, hashOf(key), key, value, mark, true);
        }

        /** Later changes do not touch the result. */
        public HashTrie<K, V> build() {
            HashTrie<K, V> built = new HashTrie<>(root, mark);
            mark = new Mark(mark.time());
            return built;
        }
    }

    private static <K> @Nullable Object find(@Nullable Object root, K key) {
        int hash = hashOf(key);
        Object node = root;
        for (int rest = hash; node != null && node.getClass() == Object[].class; rest >>>= BITS) {
            node = ((Object[]) node)[rest & (WAYS - 1)];
        }
        return valueIn(node, hash, key);
    }

    @SuppressWarnings("ReferenceEquality") // It spares reading the key.
    private static <K> @Nullable Object valueIn(@Nullable Object node, int hash, K key) {
        if (node instanceof Leaf leaf) {
            if (leaf.hash == hash && (leaf.key == key || leaf.key.equals(key))) {
                return leaf.value;
            }
        } else if (node instanceof Crowd<?, ?> crowd && crowd.hash == hash) {
            return Intact.get(((Crowd<K, ?>) crowd).entries, key);
        }
        if (node != null) {
            var unused = checkedHashOf(node);
        }
        return null;
    }

    /** Of a leaf or a crowd. Where a search misses, a flipped bit could otherwise hide an entry, or move it out of reach. */
    private static int checkedHashOf(Object node) {
        int kept = node instanceof Leaf leaf ? leaf.hash : ((Crowd<?, ?>) node).hash;
        Object key = node instanceof Leaf leaf ? leaf.key : ((Crowd<?, ?>) node).entries.firstKey();
        MemorySum.require(kept, hashOf(Intact.key(key)), "an index");
        return kept;
    }

    private static <K extends Comparable<K>, V> @Nullable Object put(
            @Nullable Object node, int shift, int hash, K key, @Nullable V value, Mark mark, boolean editing) {
        if (node == null) {
            return value == null ? null : new Leaf(hash, key, value);
        }
        @Nullable Object[] branch;
        if (node instanceof Object[] shared) {
            branch = editing && shared[MARK] == mark ? shared : shared.clone();
        } else {
            int other = node instanceof Leaf leaf && leaf.hash == hash ? hash : checkedHashOf(node);
            if (other == hash) {
                return putBeside(node, hash, key, value);
            } else if (value == null) {
                return node;
            }
            branch = new Object[WAYS + 1];
            branch[(other >>> shift) & (WAYS - 1)] = node;
        }
        int way = (hash >>> shift) & (WAYS - 1);
        branch[MARK] = mark;
        branch[way] = put(branch[way], shift + BITS, hash, key, value, mark, editing);
        return value == null ? shrunk(branch) : branch;
    }

    /** A leaf keeps its first key, so that a change leaves the collector no new one to copy. */
    private static <K extends Comparable<K>, V> @Nullable Object putBeside(
            Object node, int hash, K key, @Nullable V value) {
        if (node instanceof Leaf leaf && leaf.key.equals(key)) {
            return value == null ? null : new Leaf(hash, leaf.key, value);
        }
        TreePMap<K, V> entries = node instanceof Leaf leaf
                ? TreePMap.singleton(Intact.key((K) leaf.key), (V) leaf.value)
                : ((Crowd<K, V>) node).entries;
        entries = value == null ? entries.minus(key) : entries.plus(key, value);
        return entries.isEmpty() ? null : new Crowd<>(hash, entries);
    }

    /** A branch that is left with one leaf or none goes, or keys that come and go would leave ever more of them. */
    private static @Nullable Object shrunk(@Nullable Object[] branch) {
        Object only = null;
        for (int way = 0; way < WAYS; way++) {
            if (branch[way] != null) {
                if (only != null || branch[way] instanceof Object[]) {
                    return branch;
                }
                only = branch[way];
            }
        }
        return only;
    }

    private static <K, V> void visit(@Nullable Object node, long after, BiConsumer<K, V> visitor) {
        if (node instanceof Leaf leaf) {
            visitor.accept((K) leaf.key, (V) leaf.value);
        } else if (node instanceof Crowd<?, ?> crowd) {
            ((Crowd<K, V>) crowd).entries.forEach(visitor);
        } else if (node instanceof Object[] branch
                && (after == Long.MIN_VALUE || ((Mark) branch[MARK]).time() > after)) {
            for (int way = 0; way < WAYS; way++) {
                visit(branch[way], after, visitor);
            }
        }
    }

    /** The ways from the root, as one number that has the first highest. */
    private static long pathOf(int hash) {
        int bytes = Integer.reverseBytes(hash);
        return Integer.toUnsignedLong((bytes & 0x0F0F0F0F) << BITS | ((bytes >>> BITS) & 0x0F0F0F0F));
    }

    /** Multiplying spreads keys that differ little, such as numbered names. */
    private static int hashOf(Object key) {
        int hash = key.hashCode() * 0x9E3779B9;
        return hash ^ (hash >>> Short.SIZE);
    }
}
