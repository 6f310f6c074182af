package io.fedcat.server.read;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.storage.Position;
import java.util.List;

/**
 * One voter's answer in a round.
 *
 * @param logEnd where its durable log ends; {@link Position#NONE} until it is cleared, since it may once have held more
 * @param revealed if it is the established leader of that term, the last entry that anyone can have seen; otherwise 0
 * @param hash its running hash at the revealed entry
 * @param committed if it leads, a committed entry of its term, which it may not have revealed yet
 * @param voters the voters with their addresses, if it leads
 */
record ReadIndexReply(long term, Position logEnd, long revealed, long hash, long committed, List<String> voters) {
    static ReadIndexReply decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new ReadIndexReply(
                in.number(), Position.read(in), in.number(), in.signed(), in.number(), in.list(ByteReader::text));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().number(term);
        logEnd.write(out);
        return out.number(revealed)
                .signed(hash)
                .number(committed)
                .list(voters, ByteWriter::text)
                .toArray();
    }

    boolean leads() {
        return revealed > 0;
    }
}
