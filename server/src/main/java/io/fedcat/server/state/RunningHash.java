package io.fedcat.server.state;

import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.request.Outcome;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Chains applied entries and their outcomes into 64 bits. It detects accidents, not attacks. Snapshots store the result,
 * so a change to this class is a change of the disk format.
 */
final class RunningHash {
    private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private RunningHash() {}

    static long withEntry(long hash, long index, ByteBuffer entry) {
        CRC32C crc = new CRC32C();
        crc.update(entry.duplicate());
        return mix(mix(hash, index), (long) entry.remaining() << Integer.SIZE | crc.getValue());
    }

    /** Covers the version and whether the request was saved. A refusal's wording may differ between releases. */
    static long withOutcome(long hash, Step step) {
        boolean saved = step.answer() instanceof Answer.Decided decided && decided.outcome() instanceof Outcome.Saved;
        return mix(hash, step.catalog().version() << 1 | (saved ? 1 : 0));
    }

    /** One-to-one in each argument, so hashes that differ stay different while the same values are added to both. */
    private static long mix(long hash, long value) {
        long product = (hash ^ value) * ODD_MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}
