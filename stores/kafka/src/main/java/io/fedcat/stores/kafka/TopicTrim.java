package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.model.table.LaneVector;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Deletes a topic's records below what its holds allow. */
record TopicTrim(Topic topic, TopicChecks checks) {
    /** Kafka does not say what a deletion frees, so that is judged by the first record to go. */
    long below(LaneVector unheld) {
        LaneVector starts = topic.starts(Math.min(unheld.size(), topic.partitions()));
        NavigableMap<Integer, Long> due = new TreeMap<>();
        long records = 0;
        for (int lane = 0; lane < starts.size(); lane++) {
            if (unheld.get(lane) > starts.get(lane)) {
                due.put(lane, unheld.get(lane));
                records += unheld.get(lane) - starts.get(lane);
            }
        }
        if (due.isEmpty()) {
            return 0;
        }
        int lane = due.firstKey();
        long recordBytes = sizeOfFirst(lane, starts.get(lane), unheld.get(lane));
        // Kafka deletes by name and not by id, so the last look comes as late as it can.
        checks.requireSameTopic();
        topic.deleteBelow(due);
        return records * recordBytes;
    }

    private long sizeOfFirst(int lane, long from, long to) {
        try (Cursor cursor = new Cursor(topic, lane, from, to)) {
            ConsumerRecord<byte[], byte[]> first = cursor.next();
            return first == null ? 1 : Math.max(1, first.serializedValueSize());
        } catch (MissingDataException trimmedMeanwhile) {
            return 0;
        } catch (UnreadableRecordException discarded) {
            return 1;
        }
    }
}
