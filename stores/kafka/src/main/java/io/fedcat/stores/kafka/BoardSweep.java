package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.MovingBoards;
import io.fedcat.stores.kafka.FollowedTopic.Change;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;

/**
 * Goes through the logs on the {@link SharedBoards}, whichever catalog they are of. An earlier release gives a log its own board without
 * knowing of the holds here, so they are moved there. It trims only a retention later, which is ten minutes by default. The notes on
 * deleted topics are taken down. One thread at a time may use it.
 */
final class BoardSweep {
    private static final System.Logger LOG = System.getLogger(BoardSweep.class.getName());

    /** A topic must be gone at two looks so far apart, since one broker may only not know it yet. */
    private static final Duration PURGE_EVERY = Duration.ofHours(1);

    private final Clients clients;
    private final SharedBoards boards;
    private final FollowedTopic holds;
    private final FollowedTopic roster;
    private final TopicLookup lookup;
    private final Queue<LogName> left = new ArrayDeque<>();
    private Set<LogName> gone = Set.of();
    private long purgedAtNanos = System.nanoTime();

    BoardSweep(Clients clients, SharedBoards boards, FollowedTopic holds, FollowedTopic roster, TopicLookup lookup) {
        this.clients = clients;
        this.boards = boards;
        this.holds = holds;
        this.roster = roster;
        this.lookup = lookup;
    }

    /** Looks at the next logs, and says whether this pass has more. */
    boolean step() {
        if (left.isEmpty()) {
            holds.catchUp();
            roster.catchUp();
            if (System.nanoTime() - purgedAtNanos > PURGE_EVERY.toNanos()) {
                purgedAtNanos = System.nanoTime();
                // This also has their settings checked again.
                holds.relocate();
                roster.relocate();
                purge();
            }
            logs().filter(log ->
                            MovingBoards.haveCargo(holds.notesOf(log)) || MovingBoards.haveCargo(roster.notesOf(log)))
                    .forEach(left::add);
        }
        List<LogName> page = new ArrayList<>();
        while (!left.isEmpty() && page.size() < TopicLookup.PAGE) {
            page.add(left.remove());
        }
        Map<String, TopicLookup.Found> own = lookup.of(
                page.stream().map(log -> TopicBoard.nameFor(log.topic())).toList());
        for (LogName log : page) {
            TopicLookup.Found board = own.get(TopicBoard.nameFor(log.topic()));
            if (board != null && board.exists() && !gone.contains(log)) {
                move(log);
            }
        }
        return !left.isEmpty();
    }

    /** Takes down the notes on the topics that were gone at the last call too. */
    void purge() {
        List<LogName> logs = logs().toList();
        Map<String, TopicLookup.Found> found =
                lookup.of(logs.stream().map(LogName::topic).toList());
        Set<LogName> now = new HashSet<>();
        for (LogName log : logs) {
            TopicLookup.Found topic = found.get(log.topic());
            if (topic != null
                    && (topic.isAbsent() || (topic.exists() && !topic.topicId().equals(log.topicId())))) {
                now.add(log);
            }
        }
        for (FollowedTopic board : List.of(holds, roster)) {
            board.send(now.stream()
                    .filter(gone::contains)
                    .flatMap(log -> board.notesOf(log).keySet().stream().map(name -> new Change(log, name, null)))
                    .toList());
        }
        gone = now;
    }

    private Stream<LogName> logs() {
        return Stream.concat(
                holds.logs().stream(),
                roster.logs().stream().filter(log -> !holds.logs().contains(log)));
    }

    private void move(LogName log) {
        try {
            TopicLookup.Found now = lookup.of(List.of(log.topic())).get(log.topic());
            if (now != null && now.exists() && now.topicId().equals(log.topicId())) {
                Topic topic = new Topic(clients, log.topic());
                TopicDescription description = topic.describe();
                if (LogName.of(description).equals(log)) {
                    new MovingBoards(boards.partOf(log), OwnBoards.of(topic, description, new BoardReadings(clients)))
                            .finishMove();
                }
            }
        } catch (StoreException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "Could not move the holds on '%s' to its own board: %s".formatted(log.topic(), e));
        }
    }
}
