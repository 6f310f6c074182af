package io.fedcat.catalog.collections;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable map that a key's hash splits into many small trees. Among 100,000 keys a look-up compares two or three of
 * them, where one tree compares seventeen. Keys that are made to collide still cost no more than in one tree.
 */
public final class ShardedMap<K extends Comparable<K>, V> {
    private static final int BITS = 5;
    private static final int WAYS = 1 << BITS;
    private static final int LEVELS = 3;

    /** Arrays of arrays, {@link #LEVELS} deep, then the trees. */
    private final Object root;

    private ShardedMap(Object root) {
        this.root = root;
    }

    public static <K extends Comparable<K>, V> ShardedMap<K, V> empty() {
        Object node = TreePMap.<K, V>empty();
        for (int level = 0; level < LEVELS; level++) {
            node = Collections.nCopies(WAYS, node).toArray();
        }
        return new ShardedMap<>(node);
    }

    /** Builds a large map at once, without the copies that each {@link #plus} makes. The keys must differ. */
    public static <K extends Comparable<K>, V> ShardedMap<K, V> of(Collection<V> values, Function<V, K> keyOf) {
        return of(values, keyOf, (value, unused) -> value);
    }

    /** Likewise, for items that may share a key. {@code merge} gets each item and its key's value so far. */
    public static <T, K extends Comparable<K>, V> ShardedMap<K, V> of(
            Collection<T> items, Function<T, K> keyOf, BiFunction<T, @Nullable V, V> merge) {
        List<TreePMap<K, V>> shards =
                new ArrayList<>(Collections.nCopies(1 << (BITS * LEVELS), TreePMap.<K, V>empty()));
        for (T item : items) {
            K key = keyOf.apply(item);
            int path = path(key);
            TreePMap<K, V> shard = shards.get(path);
            shards.set(path, shard.plus(key, merge.apply(item, shard.get(key))));
        }
        return new ShardedMap<>(assemble(shards, 0, 0));
    }

    private static Object assemble(List<?> shards, int level, int path) {
        if (level == LEVELS) {
            return shards.get(path);
        }
        Object[] node = new Object[WAYS];
        Arrays.setAll(node, way -> assemble(shards, level + 1, path | way << (BITS * level)));
        return node;
    }

    public @Nullable V get(K key) {
        return shard(path(key)).get(key);
    }

    public ShardedMap<K, V> plus(K key, V value) {
        int path = path(key);
        return new ShardedMap<>(replace(root, LEVELS, path, shard(path).plus(key, value)));
    }

    public ShardedMap<K, V> minus(K key) {
        int path = path(key);
        return new ShardedMap<>(replace(root, LEVELS, path, shard(path).minus(key)));
    }

    @SuppressWarnings("unchecked") // Only plus and minus put trees there.
    private TreePMap<K, V> shard(int path) {
        Object node = root;
        for (int level = 0; level < LEVELS; level++) {
            node = ((Object[]) node)[(path >>> (BITS * level)) % WAYS];
        }
        return (TreePMap<K, V>) node;
    }

    private static Object replace(Object node, int levels, int path, Object shard) {
        if (levels == 0) {
            return shard;
        }
        Object[] copy = ((Object[]) node).clone();
        copy[path % WAYS] = replace(copy[path % WAYS], levels - 1, path >>> BITS, shard);
        return copy;
    }

    /** Multiplying spreads keys that differ little, such as numbered names, over all the shards. */
    private static int path(Object key) {
        return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - BITS * LEVELS);
    }
}
