package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a data directory durably holds at one moment. */
record Disk(List<Member> founders, long term, @Nullable Member vote, Log log, Generations generations) {
    static final Disk EMPTY = founded(List.of());

    static Disk founded(List<Member> founders) {
        return new Disk(founders, 0, null, Log.EMPTY, Generations.NONE);
    }

    Disk with(long newTerm, @Nullable Member newVote) {
        return new Disk(founders, newTerm, newVote, log, generations);
    }

    Disk with(Log newLog) {
        return new Disk(founders, term, vote, newLog, generations);
    }

    Disk with(Generations newGenerations) {
        return new Disk(founders, term, vote, log, newGenerations);
    }

    VoterSet voters() {
        return log.size() == 0 ? VoterSet.of(founders) : log.at(log.size()).voters();
    }
}
