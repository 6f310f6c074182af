package io.fedcat.workers.bad;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.dead.DeadSet;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** Tells which bad records are copies of earlier ones. */
public final class SeenRecords {
    private record Digest(long high, long low) {}

    private final DeadSet ambiguous;
    private final DeadSet.Builder origins = new DeadSet.Builder();
    private final Set<Digest> digests = new HashSet<>();

    /** @param ambiguous the origins that may name several records, which their bytes must then tell apart */
    public SeenRecords(DeadSet ambiguous) {
        this.ambiguous = ambiguous;
    }

    /** Returns whether it is new. */
    public boolean add(BadRecord record) {
        if (!ambiguous.contains(record.origin())) {
            return origins.add(record.origin());
        }
        ByteWriter withoutReason = new ByteWriter();
        new BadRecord(record.origin(), "", record.raw()).write(withoutReason);
        ByteBuffer digest = ByteBuffer.wrap(Sha256.of(withoutReason.toArray()));
        return digests.add(new Digest(digest.getLong(), digest.getLong()));
    }

    /** Ask it last. */
    public long count() {
        return origins.build().size() + digests.size();
    }
}
