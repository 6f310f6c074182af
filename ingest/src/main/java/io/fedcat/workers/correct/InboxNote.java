package io.fedcat.workers.correct;

import io.fedcat.model.codec.Omittable;
import java.util.Base64;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What an inbox's note says: the outcome of the one file that has been decided, and may not have been moved yet.
 *
 * @param file its name, as {@link InboxDirectory#nameOf} gives it; absent if the note is empty
 * @param missed a bit for each correction that was missed, in Base64
 * @param error why the file was rejected; absent if it was applied
 */
record InboxNote(
        @Omittable @Nullable String file,
        @Omittable @Nullable String digest,
        @Omittable @Nullable String missed,
        @Omittable @Nullable String error) {
    static final InboxNote EMPTY = new InboxNote(null, null, null, null);

    /** An error may quote a value of any length. */
    private static final int ERROR_CHARACTERS = 10_000;

    static InboxNote applied(String file, String digest, BitSet missed) {
        return new InboxNote(file, digest, Base64.getEncoder().encodeToString(missed.toByteArray()), null);
    }

    static InboxNote rejected(String file, String digest, String error) {
        int[] kept = error.codePoints().limit(ERROR_CHARACTERS).toArray();
        return new InboxNote(file, digest, null, new String(kept, 0, kept.length));
    }

    BitSet misses() {
        return missed == null
                ? new BitSet()
                : BitSet.valueOf(Base64.getDecoder().decode(missed));
    }
}
