package io.fedcat.server.health;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Where a voter's log ends, and who the voters are by that log. */
record LogSummary(Position end, VoterSet voters) {
    static LogSummary read(ByteReader in) {
        return new LogSummary(Position.read(in), VoterSet.read(in));
    }

    ByteWriter write(ByteWriter out) {
        end.write(out);
        return voters.write(out);
    }

    /**
     * The sets of which a majority may be needed. A voter that has withdrawn hears of no change of the voters, so the best log
     * counts as well as its own.
     */
    List<List<Member>> sidesWith(Collection<LogSummary> others) {
        LogSummary best = others.stream().reduce(this, (one, other) -> one.end.isBehind(other.end) ? other : one);
        return Stream.concat(voters.sides().stream(), best.voters.sides().stream())
                .distinct()
                .toList();
    }
}
