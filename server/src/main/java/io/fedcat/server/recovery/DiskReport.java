package io.fedcat.server.recovery;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a node says of its disk when another is recovering. It answers even while closed (clause 1).
 *
 * @param startId drawn at each start of the process
 * @param stored where its durable log ends, which is what {@code voter set} comes from
 * @param inUse the same, or the last entry that it has sent as a leader
 * @param generations those on its disk, including the generation that the query announced
 * @param keptUp whether a leader has added an entry of its own term to its log since this process was cleared
 */
record DiskReport(
        long startId,
        long term,
        Position stored,
        Position inUse,
        VoterSet voterSet,
        boolean cleared,
        Generations generations,
        boolean keptUp) {
    /** The better log knows the voters better. An empty disk knows none. */
    static final Comparator<DiskReport> BY_KNOWLEDGE = Comparator.comparing(DiskReport::stored)
            .thenComparing(report -> report.voters().size());

    static final long TIMEOUT_MS = 1000;

    static CompletableFuture<DiskReport> ask(Network peers, Member node) {
        return ask(peers, node, 0, TIMEOUT_MS);
    }

    /** @param announced a new generation of the asker's witness, which the node records before it answers; 0 for none */
    static CompletableFuture<DiskReport> ask(Network peers, Member node, long announced, long timeoutMs) {
        byte[] query = announced == 0
                ? new byte[0]
                : new ByteWriter().number(announced).toArray();
        return peers.call(node, MessageType.REPORT, query, timeoutMs).thenApply(DiskReport::decode);
    }

    static long announcedIn(byte[] query) {
        return query.length == 0 ? 0 : new ByteReader(query).number();
    }

    private static DiskReport decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new DiskReport(
                in.number(),
                in.number(),
                Position.read(in),
                Position.read(in),
                VoterSet.read(in),
                in.flag(),
                Generations.read(in),
                in.flag());
    }

    /** The voters on both sides of a change. Empty on an empty disk. */
    List<Member> voters() {
        return voterSet.all();
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().number(startId).number(term);
        stored.write(out);
        inUse.write(out);
        voterSet.write(out);
        return generations.write(out.flag(cleared)).flag(keptUp).toArray();
    }
}
