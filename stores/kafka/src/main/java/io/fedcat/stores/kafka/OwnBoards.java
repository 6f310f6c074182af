package io.fedcat.stores.kafka;

import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.MirroredFloors;
import io.fedcat.stores.hold.MovingBoards;
import org.apache.kafka.clients.admin.TopicDescription;

/** The topics {@code fedcat-holds.<topic>} and {@code fedcat-roster.<topic>}. */
record OwnBoards(TopicDescription ofLog, TopicBoard board, RosterTopic roster) implements MovingBoards.Own {
    static OwnBoards of(Topic log, TopicDescription ofLog, BoardReadings readings) {
        return new OwnBoards(
                ofLog, new TopicBoard(log, ofLog.topicId(), readings), new RosterTopic(log, ofLog, readings));
    }

    @Override
    public boolean exist() {
        return board.exists();
    }

    @Override
    public void create() {
        board.createIfAbsent(ofLog);
    }

    @Override
    public Board holds() {
        return new MirroredFloors(board, roster.ofFloors());
    }
}
