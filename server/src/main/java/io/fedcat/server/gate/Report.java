package io.fedcat.server.gate;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.disk.Position;
import java.util.Comparator;
import java.util.List;

/**
 * What a node says of its disk when another is recovering. It answers even while closed (clause 1).
 *
 * @param startId drawn at each start of the process
 */
record Report(long startId, long term, Position position, List<Member> voters, boolean cleared) {
    /** The better log knows the voters better. An empty disk knows none. */
    static final Comparator<Report> BY_KNOWLEDGE = Comparator.comparing(Report::position)
            .thenComparing(report -> report.voters().size());

    static Report decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Report(
                in.number(), in.number(), Position.read(in), in.list(each -> Member.parse(each.text())), in.flag());
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().number(startId).number(term);
        position.write(out);
        return out.list(voters, (each, voter) -> each.text(voter.toString()))
                .flag(cleared)
                .toArray();
    }
}
