package io.fedcat.stores.core.cache;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import java.util.List;

/**
 * A {@link CacheCollector}'s note about a cached file or an index that is out of use.
 *
 * @param unusedNanos for how long at least
 * @param lastVersion no cut above it has the file
 * @param isReadIndex whether it is an index whose files have been counted as in use
 */
record UnusedFile(String name, long unusedNanos, long lastVersion, boolean isReadIndex) {
    private static final int FORMAT = 1;

    static byte[] encode(List<UnusedFile> notes) {
        return CacheCodec.sealed(new ByteWriter()
                .number(FORMAT)
                .list(
                        notes,
                        (out, note) -> out.text(note.name)
                                .number(note.unusedNanos)
                                .number(note.lastVersion)
                                .flag(note.isReadIndex)));
    }

    /** Notes that are unfinished, damaged or of another format count as none. */
    static List<UnusedFile> decode(byte[] bytes) {
        return CacheCodec.opened(bytes, FORMAT)
                .map(in -> in.list(UnusedFile::read))
                .orElse(List.of());
    }

    private static UnusedFile read(ByteReader in) {
        return new UnusedFile(in.text(), in.number(), in.number(), in.flag());
    }
}
