package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The holds of logs that nobody trims, on a real broker. Each {@link #process} has clients and a memory of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SharedBoardsLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<String> SHARED = List.of("fedcat-holds", "fedcat-roster");
    private static final String LOGIN =
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"secret\"";

    @TempDir
    private static Path dir;

    private static KafkaBroker broker;
    private static Admin admin;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final String topic = UUID.randomUUID().toString();
    private final String location = broker.createTopic(topic, 1, Map.of());
    private final Fixture events = Fixture.of(SourceKind.LOG, location);
    private final Fixture trimmer = Fixture.of(SourceKind.LOG, location + "?trim=true")
            .as("test.trimmer", 2)
            .inAnotherCatalog();

    @BeforeAll
    static void start() {
        broker = new KafkaBroker(dir.resolve("open"));
        broker.start();
        admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
    }

    @AfterAll
    static void stop() {
        try (KafkaBroker server = broker) {
            admin.close(Duration.ZERO);
        }
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void manyTablesAreJoinedInBatchesAndOnlyOnce() throws Exception {
        List<String> names =
                IntStream.range(0, 200).mapToObj(i -> topic + "-" + i).toList();
        admin.createTopics(names.stream()
                        .map(name -> new NewTopic(name, 1, (short) 1))
                        .toList())
                .all()
                .get();
        await().atMost(PATIENCE).until(() -> topics(admin).containsAll(names));
        List<Fixture> tables = names.stream()
                .map(name -> Fixture.of(SourceKind.LOG, broker.location() + "/" + name))
                .toList();
        Set<Fixture> leftOver = ConcurrentHashMap.newKeySet();
        Stores pool = process();
        tables.forEach(table -> keepJoined(pool, table, leftOver));
        Stores other = process();
        await().atMost(PATIENCE)
                .until(() ->
                        tables.stream().allMatch(table -> !notesOf(other, table).isEmpty()));
        List<Set<String>> first =
                tables.stream().map(table -> notesOf(other, table)).toList();

        Stores next = process();
        tables.forEach(table -> keepJoined(next, table, leftOver));
        Fixture missing = Fixture.of(SourceKind.LOG, location + "-missing");
        keepJoined(next, missing, leftOver);
        await().atMost(PATIENCE).until(() -> leftOver.contains(missing));
        tables.forEach(table -> join(next, table));

        assertThat(leftOver).containsExactly(missing);
        assertThat(tables.stream().map(table -> notesOf(other, table))).isEqualTo(first);
        assertThat(topics(admin)).containsAll(SHARED).noneMatch(name -> name.contains("." + topic));
    }

    @Test
    void aTrimmerIsToldOfSharedHoldsAndSparesWhatTheyKeep() {
        Stores pool = process();
        Fixture audit = events.as("test.audit", 3);
        join(pool, events);
        join(pool, audit);
        append(pool, events, 10);
        collect(pool, events, 10);
        collect(pool, audit, 7);
        log(pool, events).keepUncopied(1, LaneVector.of(4));
        assertThat(topics(admin)).noneMatch(name -> name.endsWith("." + topic));

        Stores trimming = process();
        join(trimming, trimmer);
        assertThat(permit(trimming, trimmer)).containsOnly("test.events", "test.audit", "test.trimmer");
        collect(trimming, trimmer, 10);
        assertThat(log(trimming, trimmer).firstPositions(1)).isEqualTo(LaneVector.of(4));

        log(pool, events).discardKept(1);
        collect(trimming, trimmer, 10);
        assertThat(log(trimming, trimmer).firstPositions(1)).isEqualTo(LaneVector.of(7));
        assertThat(join(process(), events.as("test.late", 4))).isEqualTo(LaneVector.of(7));
    }

    @Test
    void holdsFollowToABoardThatAnEarlierReleaseMakes() {
        join(process(), events);
        broker.createTopic("fedcat-holds." + topic, 1, Map.of("cleanup.policy", "compact"));

        try (Clients clients = new Clients(Address.of(new Location(location), Set.of()), Map.of())) {
            Topic log = new Topic(clients, topic);
            TopicBoard asItSeesIt = new TopicBoard(log, log.describe().topicId(), new BoardReadings(clients));
            await().atMost(PATIENCE)
                    .until(() -> asItSeesIt.read().keySet().stream().anyMatch(name -> name.startsWith("hold-")));
        }
    }

    @Test
    void aTableWhoseWorkersMayBeEarlierOnesGetsTheLogsOwnBoard() {
        Stores pool = process();
        join(pool, events);
        pool.join(events.table(), events.source(), 1);
        assertThat(topics(admin)).as("a hold stays where it is").doesNotContain("fedcat-holds." + topic);

        Fixture inherited = events.as("test.inherited", 3);
        pool.join(inherited.table(), inherited.source(), 1);

        assertThat(topics(admin)).contains("fedcat-holds." + topic);
        assertThat(permit(process(), trimmer)).containsOnly("test.events", "test.inherited");
    }

    @Test
    void aLostOwnBoardIsNotReplacedByTheSharedOne() throws Exception {
        join(process(), events);
        try (Stores own = process(SharedBoards.SETTING, "own")) {
            join(own, events);
        }
        delete(List.of("fedcat-holds." + topic));

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> log(process(), events).join(1, 1, true, () -> true))
                .withMessageContaining("create the topic anew");
    }

    @Test
    void aPoolFillsLostSharedBoardsAgain() throws Exception {
        Set<Fixture> leftOver = ConcurrentHashMap.newKeySet();
        keepJoined(process(), events, leftOver);
        Stores other = process();
        await().atMost(PATIENCE).until(() -> !notesOf(other, events).isEmpty());
        Set<String> before = notesOf(other, events);

        admin.deleteTopics(SHARED).all().get();

        await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(StoreException.class)
                .until(() -> notesOf(other, events), now -> !now.isEmpty() && Collections.disjoint(now, before));
        assertThat(log(other, events).kept()).isEmpty();
        assertThat(leftOver).isEmpty();
    }

    @Test
    void theNotesOnADeletedTopicAreTakenDownAtTheSecondLook() throws Exception {
        Fixture lasting = Fixture.of(SourceKind.LOG, broker.createTopic(topic + "-lasting", 1, Map.of()));
        Stores pool = process();
        join(pool, events);
        join(pool, lasting);
        try (Clients clients = new Clients(Address.of(new Location(location), Set.of()), Map.of())) {
            LogName name = LogName.of(new Topic(clients, topic).describe());
            var part = clients.sharedBoards().partOf(name);
            delete(List.of(topic));
            assertThat(part.roster().read()).isNotEmpty();
            assertThat(part.holds().read()).isNotEmpty();

            clients.sharedBoards().sweep().purge();
            assertThat(part.holds().read()).isNotEmpty();
            clients.sharedBoards().sweep().purge();

            assertThat(part.holds().read()).isEmpty();
            assertThat(part.roster().read()).isEmpty();
        }
        assertThat(notesOf(pool, lasting)).isNotEmpty();
    }

    @Test
    void loginsShareNoBoardUnlessTheyAreToldTo() throws Exception {
        KafkaBroker secured = new KafkaBroker(
                dir.resolve("secured"),
                Map.of(
                        "listener.security.protocol.map", "PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
                        "inter.broker.listener.name", "PLAINTEXT",
                        "sasl.enabled.mechanisms", "PLAIN",
                        "sasl.mechanism.inter.broker.protocol", "PLAIN",
                        "listener.name.plaintext.plain.sasl.jaas.config",
                                LOGIN.formatted("platform") + " user_platform=\"secret\" user_tenant=\"secret\";",
                        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                        "super.users", "User:platform;User:ANONYMOUS"));
        secured.start();
        Map<String, Object> config = new HashMap<>(loginOf("platform"));
        config.put("bootstrap.servers", secured.address());
        try (secured;
                Admin operator = Admin.create(config)) {
            operator.createAcls(Stream.of("a", "b", "fedcat-holds.", "fedcat-roster.")
                            .map(prefix -> new AclBinding(
                                    new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED),
                                    new AccessControlEntry(
                                            "User:tenant", "*", AclOperation.ALL, AclPermissionType.ALLOW)))
                            .toList())
                    .all()
                    .get();
            operator.createTopics(Stream.of("a", "b")
                            .map(name -> new NewTopic(name, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
            await().atMost(PATIENCE).until(() -> topics(operator).containsAll(Set.of("a", "b")));
            Map<String, String> sharing = new HashMap<>(loginOf("platform"));
            sharing.put(SharedBoards.SETTING, "shared");
            Stores tenant = process(secured, loginOf("tenant"));

            join(process(secured, loginOf("platform")), Fixture.of(SourceKind.LOG, secured.location() + "/a"));
            assertThat(topics(operator)).containsOnly("a", "b", "fedcat-holds.a", "fedcat-roster.a");
            assertThat(permit(tenant, Fixture.of(SourceKind.LOG, secured.location() + "/a")))
                    .containsOnly("test.events");

            join(process(secured, sharing), Fixture.of(SourceKind.LOG, secured.location() + "/b"));
            assertThat(topics(operator)).containsAll(SHARED).doesNotContain("fedcat-holds.b");
            Fixture ofTheTenant =
                    Fixture.of(SourceKind.LOG, secured.location() + "/b").as("tenant.b", 2);
            join(tenant, ofTheTenant);
            await().atMost(PATIENCE).until(() -> permit(tenant, ofTheTenant).contains("test.events"));
        }
    }

    private static Map<String, String> loginOf(String user) {
        return Map.of(
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                LOGIN.formatted(user) + ";");
    }

    private Stores process() {
        return process(broker, Map.of());
    }

    private Stores process(String setting, String value) {
        return process(broker, Map.of(setting, value));
    }

    private Stores process(KafkaBroker server, Map<String, String> settings) {
        Map<String, String> own = new HashMap<>(settings);
        own.put("client.id", UUID.randomUUID().toString());
        Stores stores = new Stores(new StoreSettings(Map.of(server.location(), own)));
        opened.add(stores);
        return stores;
    }

    private void keepJoined(Stores pool, Fixture table, Set<Fixture> leftOver) {
        Runnable end = pool.keepJoined(Tenancy.of(table.table(), table.source()), 1, () -> leftOver.add(table));
        opened.add(end::run);
    }

    private static LogStore log(Stores process, Fixture table) {
        return process.log(table.table(), table.source());
    }

    private static LaneVector join(Stores process, Fixture table) {
        return log(process, table).join(1, 1, false, () -> true);
    }

    private static Set<String> notesOf(Stores process, Fixture table) {
        return log(process, table).noticeBoard().read().keySet();
    }

    private static void append(Stores process, Fixture table, int records) {
        log(process, table).append(0, Collections.nCopies(records, "{\"id\": 1}".getBytes(UTF_8)));
    }

    private static void collect(Stores process, Fixture table, long start) {
        log(process, table).collect(table.retaining(LaneVector.of(start), LaneVector.EMPTY), LaneBounds.NONE);
    }

    private static List<String> permit(Stores process, Fixture table) {
        List<Holder> listed = new ArrayList<>();
        log(process, table).permitTrimming(holders -> listed.addAll(holders));
        return listed.stream().map(Holder::table).map(TableName::toString).toList();
    }

    private static Set<String> topics(Admin of) {
        return of.listTopics().names().toCompletionStage().toCompletableFuture().join();
    }

    private static void delete(List<String> names) throws Exception {
        admin.deleteTopics(names).all().get();
        await().atMost(PATIENCE).until(() -> Collections.disjoint(topics(admin), names));
    }
}
