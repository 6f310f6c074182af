package io.fedcat.server.feed;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * A replica's request for entries.
 *
 * @param series requests of one series may overlap: each is answered from where the reply before it ended
 * @param after the last entry that it had received when it asked
 * @param direct whether the leader is to answer at once, because the replica asks for the others' terms itself
 */
record Pull(long series, long after, boolean direct) {
    static Pull decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Pull(in.number(), in.number(), in.flag());
    }

    byte[] encode() {
        return new ByteWriter().number(series).number(after).flag(direct).toArray();
    }
}
