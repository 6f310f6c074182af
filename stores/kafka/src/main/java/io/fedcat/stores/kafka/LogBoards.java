package io.fedcat.stores.kafka;

import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.FirstHold;
import io.fedcat.stores.hold.MovingBoards;
import io.fedcat.stores.hold.MovingHolds;
import io.fedcat.stores.kafka.SharedBoards.Joiner;
import io.fedcat.stores.location.Tenancy;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.TopicDescription;

/** One table's way to the boards of one topic, be they the cluster's {@link SharedBoards} or the topic's own. */
final class LogBoards {
    private final Tenancy tenancy;
    private final Topic topic;
    private final LogName name;
    private final BoardReadings readings;
    private final SharedBoards shared;
    private final OwnBoards own;
    private final MovingBoards moving;

    LogBoards(Tenancy tenancy, Topic topic, TopicDescription description, BoardReadings readings) {
        this.tenancy = tenancy;
        this.topic = topic;
        this.name = LogName.of(description);
        this.readings = readings;
        this.shared = topic.clients().sharedBoards();
        this.own = OwnBoards.of(topic, description, readings);
        this.moving = new MovingBoards(shared.partOf(name), own);
    }

    /** Gives the table its hold on the shared boards, if it is to have it there. They have no floor. */
    boolean joinShared(long schemaId, BooleanSupplier mayShare) {
        FirstHold hold = new FirstHold(tenancy.catalogId(), tenancy.table(), schemaId);
        Joiner joiner = new Joiner(name.topic(), tenancy.source(), hold, mayShare);
        boolean joined = shared.isJoined(name, hold)
                || (!shared.join(List.of(joiner)).isEmpty() && shared.isJoined(name, hold))
                || (!moving.areOwn() && shared.admits(name, joiner) && holds().takeShared(tenancy.table(), schemaId));
        if (joined) {
            shared.keeper().start();
        }
        return joined;
    }

    MovingHolds holds() {
        return new MovingHolds(moving, tenancy.catalogId());
    }

    /** Only then may the log be trimmed. */
    boolean areOwn() {
        return moving.areOwn();
    }

    /** See {@link TopicBoard#frailty}. */
    Optional<String> frailty(TopicDescription ofLog) {
        return own.board().frailty(ofLog);
    }

    /** The holds as they lie, without the copies of floors. */
    Board board() {
        return moving.areShared()
                ? moving.holds()
                : new TopicBoard(topic, own.ofLog().topicId(), readings);
    }

    /** A log that has no boards yet has no notes, and gets its own with the first. */
    Board noticeBoard() {
        return new Board() {
            @Override
            public Map<String, byte[]> read() {
                return moving.areShared() ? moving.holds().read() : own.board().readIfMade();
            }

            @Override
            public void post(String name, byte[] note) {
                if (!moving.areShared()) {
                    moving.makeOwn();
                }
                moving.holds().post(name, note);
            }

            @Override
            public void remove(Collection<String> names) {
                (moving.areShared() ? moving.holds() : own.board()).remove(names);
            }
        };
    }
}
