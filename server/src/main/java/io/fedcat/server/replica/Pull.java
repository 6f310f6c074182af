package io.fedcat.server.replica;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * A replica's request for entries.
 *
 * @param series requests of one series may overlap: each is answered from where the reply before it ended
 * @param after the last entry that it had received when it asked
 */
record Pull(long series, long after) {
    static Pull decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Pull(in.number(), in.number());
    }

    byte[] encode() {
        return new ByteWriter().number(series).number(after).toArray();
    }
}
