package io.fedcat.server.state;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * An entry of the log, with the running hash of all that was applied up to it. Two nodes with equal checkpoints have
 * applied the same entries, with the same outcomes.
 */
public record Checkpoint(long index, long hash) {
    public static final Checkpoint NONE = new Checkpoint(0, 0);

    public static Checkpoint read(ByteReader in) {
        return new Checkpoint(in.number(), in.signed());
    }

    public ByteWriter write(ByteWriter out) {
        return out.number(index).signed(hash);
    }
}
