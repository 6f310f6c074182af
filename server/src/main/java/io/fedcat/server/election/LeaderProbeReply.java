package io.fedcat.server.election;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.storage.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A voter's answer to a {@link LeaderFailureDetector}.
 *
 * @param logEnd where its durable log ends
 */
record LeaderProbeReply(String voter, long term, Mood mood, Position logEnd) {
    /** The last two want a new leader. Between equal logs, one that stands already goes first. */
    enum Mood {
        LEADS,
        /** It has been elected, but serves nobody until it has applied its long log. */
        REPLAYS,
        CONTENT,
        DOUBTS,
        STANDS
    }

    /** A voter refuses a candidate whose log is behind its own, so only the best is sure of every doubter's vote. */
    static final Comparator<LeaderProbeReply> FITNESS = Comparator.comparing(LeaderProbeReply::logEnd)
            .thenComparing(LeaderProbeReply::mood)
            .thenComparing(LeaderProbeReply::voter);

    private static final List<Mood> MOODS = List.of(Mood.values());

    static LeaderProbeReply decode(String voter, byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new LeaderProbeReply(voter, in.number(), in.oneOf(MOODS), Position.read(in));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(32).number(term).number(MOODS.indexOf(mood));
        logEnd.write(out);
        return out.toArray();
    }

    boolean isLeader() {
        return mood == Mood.LEADS || mood == Mood.REPLAYS;
    }

    boolean wantsElection() {
        return mood == Mood.DOUBTS || mood == Mood.STANDS;
    }

    /** Whether this voter should stand: a majority in its term wants a new leader, and it is the fittest of them. */
    boolean isHeirAmong(Collection<LeaderProbeReply> others, int voters) {
        List<LeaderProbeReply> allies = others.stream()
                .filter(other -> other.term == term && other.wantsElection())
                .toList();
        return mood == Mood.DOUBTS
                && allies.size() + 1 > voters / 2
                && allies.stream().allMatch(ally -> FITNESS.compare(ally, this) < 0);
    }
}
