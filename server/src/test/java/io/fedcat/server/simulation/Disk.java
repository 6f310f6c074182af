package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a data directory durably holds at one moment. */
record Disk(List<Member> founders, long term, @Nullable Member vote, Log log) {
    static final Disk EMPTY = founded(List.of());

    static Disk founded(List<Member> founders) {
        return new Disk(founders, 0, null, Log.EMPTY);
    }

    Disk with(long newTerm, @Nullable Member newVote) {
        return new Disk(founders, newTerm, newVote, log);
    }

    Disk with(Log newLog) {
        return new Disk(founders, term, vote, newLog);
    }
}
