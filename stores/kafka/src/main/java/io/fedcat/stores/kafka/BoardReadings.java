package io.fedcat.stores.kafka;

import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import io.fedcat.stores.kafka.BrokerConnections.Wanted;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The last reading of each of a log's boards. A full one takes a dozen requests, and joining a log takes dozens of readings. So one is
 * used again if a single fetch, made during the new reading, shows the board unchanged: the same topic under the same leader, with
 * nothing deleted from its start, and the same last batch at the same end. Anything else leads to a full reading.
 */
final class BoardReadings {
    /** Only a full reading checks the topic's settings. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(10);

    /** @param last its last batch, unless it is empty */
    record State(Leader leader, long end, List<Batch> last) {}

    record Reading(State state, Map<String, byte[]> notes, long atNanos) {}

    private final Clients clients;
    private final Map<String, Reading> byBoard = new ConcurrentHashMap<>();

    BoardReadings(Clients clients) {
        this.clients = clients;
    }

    Optional<Reading> current(String board) {
        Reading last = byBoard.get(board);
        if (last == null) {
            return Optional.empty();
        }
        if (System.nanoTime() - last.atNanos < KEPT_FOR.toNanos()
                && stateOf(last.state.leader, last.state.end).equals(Optional.of(last.state))) {
            return Optional.of(last);
        }
        byBoard.remove(board, last);
        return Optional.empty();
    }

    /** @param before taken before the notes were read, so that it cannot be of a board that was put back meanwhile */
    void keep(String board, State before, Map<String, byte[]> notes) {
        byBoard.put(board, new Reading(before, Map.copyOf(notes), System.nanoTime()));
    }

    void forget(String board) {
        byBoard.remove(board);
    }

    /** Empty unless that leader still leads, and has the whole board, which ends there. */
    Optional<State> stateOf(Leader leader, long end) {
        try {
            FetchResponseData.PartitionData found = clients.withConnections(brokers ->
                            brokers.committed(leader.node(), List.of(new Wanted(leader, Math.max(0, end - 1), 1)), 1))
                    .get(0);
            StoreAnswers.noteOne();
            if (found == null || found.logStartOffset() != 0 || found.highWatermark() != end) {
                return Optional.empty();
            }
            List<Batch> last = StreamSupport.stream(
                            FetchResponse.recordsOrFail(found).batches().spliterator(), false)
                    .map(BrokerConnections::describe)
                    .toList();
            return last.isEmpty() == (end == 0) ? Optional.of(new State(leader, end, last)) : Optional.empty();
        } catch (KafkaException | LinkageError aFullReadingWillTell) {
            return Optional.empty();
        }
    }
}
