package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.model.table.LaneVector;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Asks Kafka how far the topic has been trimmed. */
final class Trims implements AutoCloseable {
    static final String UNTRIMMED = "The oldest untrimmed event had the age";

    private final Admin admin;
    private final Timetable timetable;
    private final Logbook logbook;

    Trims(String broker, Timetable timetable, Logbook logbook) {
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

    void note() {
        logbook.note(UNTRIMMED, timetable.nowMs(), timetable.ageOfOldest(firstOffsets()));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
