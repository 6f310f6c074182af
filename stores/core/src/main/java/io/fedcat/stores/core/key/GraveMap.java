package io.fedcat.stores.core.key;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.stores.key.Grave;
import java.util.function.Consumer;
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

    public void forEach(Consumer<Grave> action) {
        versions.forEach((key, packed) -> action.accept(unpack(packed)));
    }

    private static Version pack(Grave grave) {
        // The map keeps an entry for each lane and block of positions, so what may be any number goes in the position.
        return new Version(
                new Origin("", Grave.KINDS.indexOf(grave.kind()), Integer.toUnsignedLong(grave.lane())), grave.order());
    }

    private static Grave unpack(Version packed) {
        return new Grave(Grave.KINDS.get(packed.origin().lane()), packed.order(), (int)
                packed.origin().position());
    }
}
