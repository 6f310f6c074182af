package io.fedcat.engines.rest.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.stores.iceberg.IcebergStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets exporters share the manifests that any of them still lists. So another dialect, a read at a version, or an exporter that takes a
 * stuck one's place does not read a table's history again. It is safe for any thread.
 */
public final class KnownManifests {
    public static final KnownManifests NONE = new KnownManifests(null);

    private record Key(IcebergStore store, String path) {}

    private final @Nullable Cache<Key, CheckedManifest> listed;

    public KnownManifests() {
        this(Caffeine.newBuilder().weakValues().executor(Runnable::run).build());
    }

    private KnownManifests(@Nullable Cache<Key, CheckedManifest> listed) {
        this.listed = listed;
    }

    /** No lock is held while it reads, since the store may hang. */
    CheckedManifest get(IcebergStore store, String path, Supplier<CheckedManifest> read) {
        if (listed == null) {
            return read.get();
        }
        Key key = new Key(store, path);
        CheckedManifest known = listed.getIfPresent(key);
        if (known == null) {
            known = read.get();
            listed.put(key, known);
        }
        return known;
    }
}
