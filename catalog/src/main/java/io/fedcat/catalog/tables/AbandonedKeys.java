package io.fedcat.catalog.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Digest;
import org.pcollections.TreePSet;

/** The keys of dropped and remapped columns. Producers may go on sending them, so no added column gets one by itself. */
public record AbandonedKeys(TreePSet<Long> digests) {
    public static final AbandonedKeys NONE = new AbandonedKeys(TreePSet.empty());
    private static final long KEY_BYTES = 56;

    public AbandonedKeys plus(String key) {
        return hasOverflowed() ? this : new AbandonedKeys(digests.plus(digestOf(key)));
    }

    public boolean mayContain(String key) {
        return hasOverflowed() || (!digests.isEmpty() && digests.contains(digestOf(key)));
    }

    public boolean hasOverflowed() {
        return digests.size() > Limits.ABANDONED_KEYS;
    }

    private static long digestOf(String key) {
        return Digest.of(key.getBytes(UTF_8));
    }

    long bytes() {
        return KEY_BYTES * digests.size();
    }

    void write(ByteWriter out) {
        out.list(digests, ByteWriter::number);
    }

    static AbandonedKeys read(ByteReader in) {
        TreePSet<Long> digests = TreePSet.from(in.list(ByteReader::number));
        return digests.isEmpty() ? NONE : new AbandonedKeys(digests);
    }
}
