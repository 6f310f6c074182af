package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * The board of a log's roster, in the compacted topic {@code fedcat-roster.<topic>}. It only witnesses the holds, so unlike theirs it
 * is made again unasked. Credentials that were set up for an earlier release have no right to it, and go on without it.
 */
record RosterTopic(Topic log, TopicDescription ofLog, String keyPrefix, BoardReadings readings) implements Board {
    RosterTopic(Topic log, TopicDescription ofLog, BoardReadings readings) {
        this(log, ofLog, "", readings);
    }

    /** A second board in the same topic, for the copies of floors. */
    RosterTopic ofFloors() {
        return new RosterTopic(log, ofLog, "floors/", readings);
    }

    @Override
    public Map<String, byte[]> read() {
        TopicBoard board = board();
        try {
            return board.readIfMade();
        } catch (StoreException e) {
            rethrowUnlessDenied(e);
            return Map.of();
        }
    }

    @Override
    public void post(String name, byte[] note) {
        TopicBoard board = board();
        try {
            board.createIfAbsent(ofLog);
        } catch (StoreException deniedOrTooFewBrokers) {
            // That must not stop a publisher. The table's collector tries again in each round.
            return;
        }
        try {
            board.post(name, note);
        } catch (StoreException e) {
            rethrowUnlessDenied(e);
        }
    }

    @Override
    public void remove(Collection<String> names) {
        TopicBoard board = board();
        try {
            if (board.exists()) {
                board.remove(names);
            }
        } catch (StoreException e) {
            rethrowUnlessDenied(e);
        }
    }

    /** A new one for each use, since a board refuses a topic that was made again. */
    private TopicBoard board() {
        return new TopicBoard(log, keyPrefix + ofLog.topicId() + "/", "fedcat-roster.", readings);
    }

    private static void rethrowUnlessDenied(StoreException failure) {
        if (!(failure.getCause() instanceof AuthorizationException)) {
            throw failure;
        }
    }
}
