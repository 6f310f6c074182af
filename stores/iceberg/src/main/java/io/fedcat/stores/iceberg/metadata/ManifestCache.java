package io.fedcat.stores.iceberg.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.util.SharedReads;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what one store has decoded from its manifests and snapshots. Those files never change and their names are never reused,
 * so no entry is ever invalidated. All stores of a process share an eighth of its heap.
 */
public final class ManifestCache {
    /** A cached value. */
    public interface Sized {
        /** An estimate of the heap that this value holds. */
        long heapBytes();
    }

    private record Key(ManifestCache owner, Object name) {}

    private static final SharedReads<Key, Sized> READS = new SharedReads<>();

    private static final Cache<Key, Sized> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<Key, Sized>weigher((key, value) -> (int) Math.min(Integer.MAX_VALUE, value.heapBytes()))
            // A table replaces thousands of manifests an hour, which would otherwise stay until the cache is full.
            .expireAfterAccess(Duration.ofMinutes(30))
            .executor(Runnable::run)
            .build();

    public <T extends Sized> @Nullable T find(Object name, Class<T> type) {
        return type.cast(ENTRIES.getIfPresent(new Key(this, name)));
    }

    /**
     * Returns the cached value if that suffices, and otherwise loads another in its place. Concurrent callers share the load.
     *
     * @param load is given the value that did not suffice, or null
     */
    public <T extends Sized> T get(Object name, Class<T> type, Predicate<T> suffices, Function<@Nullable T, T> load) {
        Key key = new Key(this, name);
        AtomicBoolean loaded = new AtomicBoolean();
        T found = find(name, type);
        while (found == null || !(loaded.get() || suffices.test(found))) {
            found = type.cast(READS.get(key, () -> {
                T current = find(name, type);
                T sufficient = current != null && suffices.test(current) ? current : load.apply(current);
                ENTRIES.put(key, sufficient);
                loaded.set(true);
                return sufficient;
            }));
        }
        return found;
    }

    public void clear() {
        ENTRIES.asMap().keySet().removeIf(key -> key.owner().equals(this));
    }
}
