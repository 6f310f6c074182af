package io.fedcat.server.barrier;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;

/**
 * One voter's answer in a round.
 *
 * @param index if it is the established leader of that term, the last entry that anyone can have seen; otherwise 0
 * @param voters the names of the voters, if it leads
 */
record Standing(long term, long index, List<String> voters) {
    static Standing decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Standing(in.number(), in.number(), in.list(ByteReader::text));
    }

    byte[] encode() {
        return new ByteWriter()
                .number(term)
                .number(index)
                .list(voters, ByteWriter::text)
                .toArray();
    }

    boolean leads() {
        return index > 0;
    }
}
