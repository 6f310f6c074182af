package io.fedcat.server.health;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * What a voter says of itself.
 *
 * @param cleared whether it has caught up since it started, so that others can rely on it for a quorum
 */
record VoterHealth(String name, long diskLatencyMs, boolean cleared, Capacity capacity) {
    static VoterHealth read(ByteReader in) {
        return new VoterHealth(in.text(), in.number(), in.flag(), Capacity.read(in));
    }

    VoterHealth notCleared() {
        return new VoterHealth(name, diskLatencyMs, false, capacity);
    }

    void write(ByteWriter out) {
        capacity.write(out.text(name).number(diskLatencyMs).flag(cleared));
    }
}
