package io.fedcat.harness.queries.company;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the events of some tables until they are in files. One thread at a time may use it. */
final class Journeys {
    /** A round over the tables takes two seconds, so the times are as exact as that. */
    static final int LOOKS_A_SECOND = 100;

    private static final int MOST_TABLES = 200;

    /** The events that had been acknowledged at a time. They have left a source once its starts have reached these ends. */
    private record Mark(long atMs, LaneVector ends) {}

    private static final class Followed {
        final Topic topic;
        final Deque<Mark> inLog = new ArrayDeque<>();
        final Deque<Mark> inRowStore = new ArrayDeque<>();
        LaneVector marked;
        LaneVector start;

        Followed(Topic topic) {
            this.topic = topic;
            this.marked = LaneVector.zeros(topic.lanes());
            this.start = marked;
        }
    }

    private final List<Followed> followed;
    private final Readers readers;
    private final Clock clock;
    private final AtomicLong longestMs = new AtomicLong();
    private final AtomicLong handOffs = new AtomicLong();

    Journeys(List<Topic> live, Readers readers, Clock clock) {
        int count = Math.min(MOST_TABLES, live.size());
        this.followed = IntStream.range(0, count)
                .mapToObj(each -> new Followed(live.get((int) ((long) each * live.size() / count))))
                .toList();
        this.readers = readers;
        this.clock = clock;
    }

    void look(long turn) {
        int place = (int) (turn % MOST_TABLES);
        if (place < followed.size() && !followed.get(place).topic.isDeleted) {
            look(followed.get(place));
        }
    }

    /** The greatest age that an event had while it was in no file. */
    Duration longest() {
        return Duration.ofMillis(longestMs.get());
    }

    /** How often the start of a followed log was seen to have moved. */
    long handOffs() {
        return handOffs.get();
    }

    int tables() {
        return followed.size();
    }

    private void look(Followed one) {
        long nowMs = clock.nowMs();
        LaneVector acknowledged = one.topic.acknowledged();
        if (!acknowledged.equals(one.marked)) {
            one.inLog.add(new Mark(nowMs, acknowledged));
            one.marked = acknowledged;
        }
        Table table = readers.cut(one.topic).table();
        LaneVector start = table.source(Founding.LOG).lanes().start();
        handOffs.addAndGet(start.equals(one.start) ? 0 : 1);
        one.start = start;
        while (!one.inLog.isEmpty() && start.hasReached(one.inLog.element().ends())) {
            Mark left = one.inLog.remove();
            if (one.topic.hasRowStore) {
                one.inRowStore.add(new Mark(
                        left.atMs(), table.source(Founding.ROWS).lanes().end()));
            }
        }
        one.inRowStore.removeIf(
                mark -> table.source(Founding.ROWS).lanes().start().hasReached(mark.ends()));
        long oldestMs = Stream.of(one.inLog, one.inRowStore)
                .flatMap(marks -> marks.stream().limit(1))
                .mapToLong(Mark::atMs)
                .min()
                .orElse(nowMs);
        longestMs.accumulateAndGet(nowMs - oldestMs, Math::max);
    }
}
