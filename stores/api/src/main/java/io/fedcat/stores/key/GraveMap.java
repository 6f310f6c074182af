package io.fedcat.stores.key;

import io.fedcat.stores.row.Origin;
import org.jspecify.annotations.Nullable;

/** The {@link Grave} of each of many keys. */
public record GraveMap(KeyMap versions) {
    public @Nullable Grave get(Key key) {
        Version packed = versions.get(key);
        return packed == null ? null : unpack(packed);
    }

    /** @param grave later than those that it has been given */
    public void bury(Key key, Grave grave) {
        versions.merge(
                key, pack(grave), (earlier, later) -> pack(unpack(earlier).then(grave)));
    }

    private static Version pack(Grave grave) {
        return new Version(new Origin("", (int) grave.code(), 0), grave.order());
    }

    private static Grave unpack(Version packed) {
        return Grave.of(packed.origin().lane(), packed.order());
    }
}
