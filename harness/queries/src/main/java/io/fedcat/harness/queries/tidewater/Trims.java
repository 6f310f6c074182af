package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Asks Kafka how far the topic has been trimmed, and the catalog how far it might have been. */
final class Trims implements AutoCloseable {
    static final String UNTRIMMED = "The oldest untrimmed event had the age";
    static final String LAG = "Trimming was behind the horizon by";

    /** From when on no pinned cut needed the records below some positions. */
    private record LetGo(long atMs, LaneVector below) {}

    private final TableClient catalog;
    private final Deque<LetGo> overdue = new ArrayDeque<>();
    private final Admin admin;
    private final Timetable timetable;
    private final Logbook logbook;

    Trims(String broker, TableClient catalog, Timetable timetable, Logbook logbook) {
        this.catalog = catalog;
        this.admin = Admin.create(Map.of("bootstrap.servers", broker));
        this.timetable = timetable;
        this.logbook = logbook;
    }

    /** Of each partition. */
    LaneVector firstOffsets() {
        Map<TopicPartition, OffsetSpec> asked = IntStream.range(0, Timetable.PARTITIONS)
                .boxed()
                .collect(Collectors.toMap(
                        lane -> new TopicPartition(Deployment.TOPIC, lane), lane -> OffsetSpec.earliest()));
        long[] first = new long[Timetable.PARTITIONS];
        admin.listOffsets(asked)
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .forEach((partition, found) -> first[partition.partition()] = found.offset());
        return LaneVector.of(first);
    }

    /** Of each partition, the first offset that a pinned cut needs. */
    synchronized LaneVector firstNeeded() {
        return catalog.retention().stores().stream()
                .filter(store -> store.source().equals(Deployment.LOG))
                .map(Retention.Store::start)
                .reduce(LaneVector::lowest)
                .orElseThrow();
    }

    synchronized void note() {
        long nowMs = timetable.nowMs();
        overdue.add(new LetGo(nowMs, firstNeeded()));
        LaneVector first = firstOffsets();
        overdue.removeIf(earlier -> first.hasReached(earlier.below()));
        logbook.note(UNTRIMMED, nowMs, timetable.ageOfOldest(first));
        logbook.note(
                LAG,
                nowMs,
                Duration.ofMillis(
                        overdue.isEmpty() ? 0 : nowMs - overdue.element().atMs()));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
