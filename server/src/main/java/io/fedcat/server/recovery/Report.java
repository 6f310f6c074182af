package io.fedcat.server.recovery;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.disk.Position;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Verb;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a node says of its disk when another is recovering. It answers even while closed (clause 1).
 *
 * @param startId drawn at each start of the process
 * @param stored where its durable log ends, which is what {@code voters} comes from
 * @param inUse the same, or the last entry that it has sent as a leader
 */
record Report(long startId, long term, Position stored, Position inUse, List<Member> voters, boolean cleared) {
    /** The better log knows the voters better. An empty disk knows none. */
    static final Comparator<Report> BY_KNOWLEDGE = Comparator.comparing(Report::stored)
            .thenComparing(report -> report.voters().size());

    private static final long TIMEOUT_MS = 1000;

    static CompletableFuture<Report> ask(Network peers, Member node) {
        return peers.call(node, Verb.REPORT, new byte[0], TIMEOUT_MS).thenApply(Report::decode);
    }

    private static Report decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Report(
                in.number(),
                in.number(),
                Position.read(in),
                Position.read(in),
                in.list(each -> Member.parse(each.text())),
                in.flag());
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().number(startId).number(term);
        stored.write(out);
        inUse.write(out);
        return out.list(voters, (each, voter) -> each.text(voter.toString()))
                .flag(cleared)
                .toArray();
    }
}
