package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.FirstHold;
import io.fedcat.stores.hold.MovingBoards;
import io.fedcat.stores.kafka.FollowedTopic.Change;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The topics {@code fedcat-holds} and {@code fedcat-roster}, which have the notes of all the logs of a cluster that have no boards of their own.
 * They permit no trimming, as {@link MovingBoards} explains, so unlike those they are made again unasked. Any number of threads may use it.
 */
final class SharedBoards implements AutoCloseable {
    /**
     * {@code shared} or {@code own}. Unless it is set, a cluster with ACLs gets a pair of topics for each log. Sharing saves those, and is off
     * there because a login that cannot read the shared topics is not told of their holds before it trims. Turn it on if all logins that read
     * a topic in common may use them. See journal/decisions/one-board-for-a-cluster.md.
     */
    static final String SETTING = "holds.topics";

    private static final int MOST_REPLICAS = 3;

    /**
     * @param source tells two logs of one table on one topic apart
     * @param mayShare whether the table's workers are all of a release that knows these topics
     */
    record Joiner(String topic, String source, FirstHold hold, BooleanSupplier mayShare) {}

    private final Clients clients;
    private final FollowedTopic holds;
    private final FollowedTopic roster;
    private final TopicLookup lookup;
    private final BoardSweep sweep;
    private final BoardKeeper keeper;
    private volatile @Nullable Boolean hasAcls;

    SharedBoards(Clients clients) {
        this.clients = clients;
        this.holds = new FollowedTopic(clients, "fedcat-holds");
        this.roster = new FollowedTopic(clients, "fedcat-roster");
        this.lookup = new TopicLookup(clients);
        this.sweep = new BoardSweep(clients, this, holds, roster, lookup);
        this.keeper = new BoardKeeper(this);
    }

    BoardSweep sweep() {
        return sweep;
    }

    BoardKeeper keeper() {
        return keeper;
    }

    /** Rises whenever holds may have been lost. */
    int fullReadings() {
        return holds.fullReadings() + roster.fullReadings();
    }

    MovingBoards.Shared partOf(LogName log) {
        return new MovingBoards.Shared() {
            @Override
            public Board holds() {
                return new Part(holds, log);
            }

            @Override
            public Board roster() {
                return new Part(roster, log);
            }

            @Override
            public void postIfMade(String name) {
                for (FollowedTopic topic : List.of(holds, roster)) {
                    topic.catchUp();
                    try {
                        topic.send(topic.isMade() ? List.of(new Change(log, name, new byte[0])) : List.of());
                    } catch (StoreException e) {
                        if (!(e.getCause() instanceof AuthorizationException)
                                || MovingBoards.haveCargo(topic.notesOf(log))) {
                            throw e;
                        }
                    }
                }
            }
        };
    }

    /**
     * Whether the table had its hold here when this process last looked. It asks nobody. If the log has got its own boards since, the hold is
     * there or on its way.
     */
    boolean isJoined(LogName log, FirstHold hold) {
        return !"own".equals(clients.settings().get(SETTING)) && remembers(log, hold);
    }

    private boolean remembers(LogName log, FirstHold hold) {
        return !MovingBoards.areForwarded(holds.notesOf(log)) && hold.isAmong(holds.notesOf(log), roster.notesOf(log));
    }

    /** Whether a table is to take its hold here, if the log has no boards of its own. */
    boolean admits(LogName log, Joiner joiner) {
        holds.catchUp();
        roster.catchUp();
        return admitsByNow(log, joiner);
    }

    private boolean admitsByNow(LogName log, Joiner joiner) {
        String setting = clients.settings().get(SETTING);
        if (setting != null && !setting.equals("shared") && !setting.equals("own")) {
            throw new StoreException(
                    "expected shared or own in the setting %s; found '%.100s'".formatted(SETTING, setting));
        }
        if ("own".equals(setting) || MovingBoards.areForwarded(holds.notesOf(log))) {
            return false;
        }
        return joiner.hold().hasForerunnerAmong(holds.notesOf(log))
                || ((setting != null || !hasAcls()) && joiner.mayShare().getAsBoolean());
    }

    /**
     * Gives each table its hold in a few requests for all, if it is the first on a log that has no boards of its own.
     *
     * @return those that have one here now. The others must join by themselves.
     */
    Set<Joiner> join(List<Joiner> joiners) {
        Map<String, TopicLookup.Found> found = lookup.of(joiners.stream()
                .flatMap(joiner -> Stream.of(joiner.topic(), TopicBoard.nameFor(joiner.topic())))
                .toList());
        Map<Joiner, LogName> candidates = new HashMap<>();
        int replicas = 1;
        for (Joiner joiner : joiners) {
            TopicLookup.Found log = found.get(joiner.topic());
            if (log != null && log.exists() && lacksOwnBoard(found, joiner)) {
                candidates.put(joiner, new LogName(log.topicId(), joiner.topic()));
                replicas = Math.max(replicas, log.replicas());
            }
        }
        Set<Joiner> joined = new HashSet<>();
        if (candidates.isEmpty()) {
            return joined;
        }
        holds.catchUp();
        roster.catchUp();
        Map<Joiner, LogName> first = new HashMap<>();
        candidates.forEach((joiner, log) -> {
            if (!admitsByNow(log, joiner)) {
                return;
            }
            if (remembers(log, joiner.hold())) {
                joined.add(joiner);
            } else if (holds.notesOf(log).isEmpty() && roster.notesOf(log).isEmpty()) {
                first.put(joiner, log);
            }
        });
        if (!first.isEmpty()) {
            createIfAbsent(replicas);
            roster.send(changesFor(first, FirstHold::entry));
            holds.send(changesFor(first, FirstHold::hold));
            // Whoever made a log's own board before this may not have seen the hold.
            Map<String, TopicLookup.Found> after = lookup.of(first.keySet().stream()
                    .map(joiner -> TopicBoard.nameFor(joiner.topic()))
                    .toList());
            first.forEach((joiner, log) -> {
                if (lacksOwnBoard(after, joiner) && remembers(log, joiner.hold())) {
                    joined.add(joiner);
                }
            });
        }
        return joined;
    }

    private static boolean lacksOwnBoard(Map<String, TopicLookup.Found> found, Joiner joiner) {
        TopicLookup.Found own = found.get(TopicBoard.nameFor(joiner.topic()));
        return own != null && own.isAbsent();
    }

    private static List<Change> changesFor(
            Map<Joiner, LogName> logs, Function<FirstHold, Map.Entry<String, byte[]>> note) {
        List<Change> changes = new ArrayList<>();
        logs.forEach((joiner, log) -> {
            Map.Entry<String, byte[]> posted = note.apply(joiner.hold());
            changes.add(new Change(log, posted.getKey(), posted.getValue()));
        });
        return changes;
    }

    /** It goes by the last reading, so that an operator may create the topics and give fedcat no right to. */
    private void createIfAbsent(int replicasOfLog) {
        for (FollowedTopic topic : List.of(holds, roster)) {
            if (!topic.isMade() && !topic.isDenied()) {
                int replicas = Math.max(replicasOfLog, Math.min(MOST_REPLICAS, lookup.brokers()));
                TopicBoard.create(clients, topic.name(), replicas, replicas < MOST_REPLICAS ? "1" : "2");
                topic.awaitMade();
            }
            if (!topic.isMade()) {
                throw new StoreException(
                        "expected to read the topic '%s', which keeps the tables' holds; found that this login may not. Let it describe, read and write that, or set %s to own"
                                .formatted(topic.name(), SETTING));
            }
        }
    }

    /** A cluster that will not say is taken to have them. */
    private boolean hasAcls() {
        Boolean known = hasAcls;
        if (known == null) {
            ResourcePatternFilter few =
                    new ResourcePatternFilter(ResourceType.TOPIC, holds.name(), PatternType.LITERAL);
            try {
                clients.ask(
                        "ask whether there are ACLs",
                        admin -> admin.describeAcls(new AclBindingFilter(few, AccessControlEntryFilter.ANY))
                                .values());
                known = true;
            } catch (StoreException e) {
                if (!(e.getCause() instanceof ApiException) || e.getCause() instanceof RetriableException) {
                    throw e;
                }
                known = !(e.getCause() instanceof SecurityDisabledException);
            }
            hasAcls = known;
        }
        return known;
    }

    @Override
    public void close() {
        keeper.close();
    }

    /** One log's notes in one of the topics. */
    private final class Part implements Board {
        private final FollowedTopic topic;
        private final LogName log;

        Part(FollowedTopic topic, LogName log) {
            this.topic = topic;
            this.log = log;
        }

        @Override
        public Map<String, byte[]> read() {
            topic.catchUp();
            return topic.notesOf(log);
        }

        @Override
        public void post(String name, byte[] note) {
            // A broker may answer a write to a topic that is gone by making one that is not compacted.
            holds.catchUp();
            roster.catchUp();
            createIfAbsent(1);
            topic.send(List.of(new Change(log, name, note)));
        }

        @Override
        public void remove(Collection<String> names) {
            topic.send(names.stream()
                    .filter(read()::containsKey)
                    .map(name -> new Change(log, name, null))
                    .toList());
        }
    }
}
