package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Events.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the writers of one table were told, held against what its readers saw. Any thread may use it. */
final class Ledger {
    private final NavigableMap<Long, Change> saved = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Table> seen = new ConcurrentSkipListMap<>();
    private final AtomicLong newest = new AtomicLong();

    /** The highest version that anyone has been told of. Whatever is sent from now on must reach it. */
    long newest() {
        return newest.get();
    }

    int commits() {
        return saved.size();
    }

    void saved(Change change, long newestWhenSent, long version) {
        assertThat(version).as("the version of %s", change).isGreaterThan(newestWhenSent);
        assertThat(saved.put(version, change))
                .as("another commit of version %d", version)
                .isNull();
        newest.accumulateAndGet(version, Math::max);
    }

    void seen(Cut cut, long newestWhenAsked, Object server) {
        assertThat(cut.version()).as("the version of a cut from %s", server).isGreaterThanOrEqualTo(newestWhenAsked);
        Table before = seen.putIfAbsent(cut.version(), cut.table());
        if (before == null) {
            EveryRowOnce.check(cut.table());
        } else {
            assertThat(cut.table())
                    .as("version %d from %s", cut.version(), server)
                    .isEqualTo(before);
        }
        newest.accumulateAndGet(cut.version(), Math::max);
    }

    /** Once every outcome is known: each cut showed the commits up to its version, and no others. */
    void checkCutsAgainstCommits(int lanes) {
        long[] start = new long[lanes];
        long[] end = new long[lanes];
        long replayed = 0;
        for (Map.Entry<Long, Table> cut : seen.entrySet()) {
            long version = cut.getKey();
            for (Change change : saved.subMap(replayed, false, version, true).values()) {
                if (change instanceof Publish publish) {
                    publish.ranges().forEach(range -> end[range.lane()] = range.to());
                } else if (change instanceof HandOff handOff) {
                    handOff.ranges().forEach(range -> start[range.lane()] = range.to());
                }
            }
            replayed = version;
            Table table = cut.getValue();
            assertThat(table.source(LOG).lanes())
                    .as("the log at version %d", version)
                    .isEqualTo(new LaneBounds(LaneVector.of(start), LaneVector.of(end), LaneVector.EMPTY));
            Long lastCommit = saved.floorKey(version);
            if (lastCommit != null) {
                assertThat(table.changedAt())
                        .as("the last commit up to version %d", version)
                        .isEqualTo(lastCommit);
            }
        }
    }
}
