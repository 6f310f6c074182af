package io.fedcat.catalog.collections;

import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.table.TableName;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices a flipped bit in the keys of an index, at no cost in memory. A string works out its hash once and keeps it, so that is its
 * checksum from the first time that it passes through here. Whoever stores a key must therefore pass it through too.
 */
public final class Intact {
    private Intact() {}

    /** Checks a string or a table's name, and lets anything else pass. */
    public static <K extends @Nullable Object> K key(K key) {
        if (key instanceof String text) {
            int hashNow = (int) MemorySum.add(0, text);
            MemorySum.require(text.hashCode(), hashNow, "a name");
        } else if (key instanceof TableName table) {
            key(table.namespace());
            key(table.name());
        }
        return key;
    }

    /** A damaged key that misleads the search is one of the two between which the search ends, so a miss is checked too. */
    public static <K, V> @Nullable V get(NavigableMap<K, V> map, K key) {
        Map.Entry<K, V> floor = map.floorEntry(key);
        if (floor != null && key(floor.getKey()).equals(key)) {
            return floor.getValue();
        }
        key(map.ceilingKey(key));
        return null;
    }
}
