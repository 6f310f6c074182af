package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.LaneStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Finds where a topic's records of some time begin. It is safe for any number of threads. */
final class TimeSearch {
    /** Bounds the search for a young record. Stopping early only leaves some old records for the next hand-off. */
    private static final long MAX_SCANNED_POSITIONS = 250_000;

    private final Topic topic;

    /** By lane, the young record that the last scan found. It spares a mover a fetch in every round. */
    private final Map<Integer, Timed> lastYoung = new ConcurrentHashMap<>();

    private record Timed(long offset, long timeMs) {
        boolean isWithin(long fromMs, long toMs) {
            return timeMs >= fromMs && timeMs <= toMs;
        }
    }

    TimeSearch(Topic topic) {
        this.topic = topic;
    }

    /** See {@link LaneStore#positionsAt}. */
    long[] positionsAt(List<LaneRange> ranges, Instant time) {
        Map<Integer, ListOffsetsResultInfo> first =
                topic.firstFrom(ranges.stream().map(LaneRange::lane).toList(), time.toEpochMilli());
        return ranges.stream()
                .mapToLong(range -> positionAt(range, time, requireNonNull(first.get(range.lane()))))
                .toArray();
    }

    /** @param first the partition's first record from that time on */
    private long positionAt(LaneRange range, Instant time, ListOffsetsResultInfo first) {
        if (first.offset() < 0 || first.offset() >= range.to()) {
            return range.to();
        }
        long from = Math.max(range.from(), first.offset());
        long latestMs = LaneStore.latestPlausibleMs(time);
        Timed found = new Timed(first.offset(), first.timestamp());
        // The broker's search always begins at the start of the partition. So it cannot look past a record of the
        // future, nor past one that has moved already.
        boolean isYoung = Stream.of(found, lastYoung.get(range.lane()))
                .anyMatch(record ->
                        record != null && record.offset() == from && record.isWithin(time.toEpochMilli(), latestMs));
        return isYoung
                ? from
                : scanForTime(range.onFrom(from).upTo(from + MAX_SCANNED_POSITIONS), time.toEpochMilli(), latestMs);
    }

    /** The first position of a range whose timestamp is from {@code fromMs} to {@code toMs}, or the range's end. */
    private long scanForTime(LaneRange range, long fromMs, long toMs) {
        try (Cursor cursor = new Cursor(topic, range.lane(), range.from(), range.to())) {
            for (ConsumerRecord<byte[], byte[]> record = cursor.next(); record != null; record = cursor.next()) {
                Timed timed = new Timed(record.offset(), record.timestamp());
                if (timed.isWithin(fromMs, toMs)) {
                    lastYoung.put(range.lane(), timed);
                    return record.offset();
                }
            }
            return range.to();
        } catch (UnreadableRecordException forTheCopyToReport) {
            return range.to();
        }
    }
}
