package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.ChangeAccess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Callers share a runner only as far as their grants allow, and none of them holds the others up. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SharedByGrantsLongIT {
    private static final List<String> TABLES = List.of("a.x", "a.y", "b.x", "c.x");
    private static final List<String> SCOPES = List.of("a", "a.x", "b", "c");
    private static final String ENDLESS = "SELECT count(*) FROM a.x, range(100000000000000) WHERE hash(range + id) = 1";
    private static final String CRASHES =
            "SELECT length(((repeat('[', 3000000) || repeat(']', 3000000))::JSON::VARIANT)::VARCHAR)";
    private static final Pattern NOTED =
            Pattern.compile("The runner (\\d+) (serves the readers of|gets a call of|gets the table) \\[?([\\w.*, ]*)");

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static FedcatClient operator;

    private final Map<String, SqlServerClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Secret> secrets = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private SqlServerProcess server;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
        operator = FedcatClient.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)));
        String command = SqlServerProcess.asOperator(cluster) + " --catalog " + cluster.catalogUrl();
        for (String table : TABLES) {
            Path definition = Files.writeString(dir.resolve(table + ".yaml"), """
                    table: %s
                    columns: [{name: id, type: long}, {name: name, type: string}]
                    sources: [{name: files, kind: files, location: "%s"}]
                    """.formatted(table, dir.resolve(table)));
            Run.of(command + " table create -f", definition).text();
            Run.of(command + " sql", "INSERT INTO %s VALUES (1, '%1$s')".formatted(table))
                    .text();
        }
    }

    @AfterAll
    static void stop() {
        operator.close();
        cluster.close();
    }

    @AfterEach
    void stopServer() {
        threads.shutdownNow();
        clients.values().forEach(SqlServerClient::close);
        server.close();
    }

    /** Half of the queries hide their second table from the server's guess. */
    @Test
    void theRuleHoldsForEveryCallerAndTableWhileGrantsChange() throws Exception {
        serve("");
        Random random = new Random(1);
        Map<String, Set<String>> grants = new TreeMap<>();
        for (int number = 0; number < 6; number++) {
            grants.put("r" + number, new TreeSet<>(Set.of("a", "b", "own" + number)));
            addCaller("r" + number, "a", "b", "own" + number);
        }
        Map<String, List<String>> labels = new HashMap<>();
        Map<String, Set<String>> callersOf = new HashMap<>();
        int read = 0;
        for (int round = 0; round < 12; round++) {
            Map<String, Set<String>> before = new HashMap<>();
            grants.forEach((caller, scopes) -> before.put(caller, Set.copyOf(scopes)));
            List<Callable<Boolean>> work = new ArrayList<>();
            grants.forEach((caller, scopes) -> {
                if (random.nextInt(3) == 0) {
                    String scope = SCOPES.get(random.nextInt(SCOPES.size()));
                    boolean adds = scopes.add(scope) || !scopes.remove(scope);
                    work.add(() -> change(
                            adds
                                    ? ChangeAccess.addGrants(read(caller, scope))
                                    : ChangeAccess.removeGrants(read(caller, scope))));
                }
                for (int query = 0; query < 4; query++) {
                    List<String> named = random.ints(2, 0, TABLES.size())
                            .mapToObj(TABLES::get)
                            .toList();
                    String dot = random.nextBoolean() ? "." : "/**/.";
                    work.add(() -> join(caller, named, dot, List.of(before.getOrDefault(caller, Set.of()), scopes)));
                }
            });
            for (Future<Boolean> done : threads.invokeAll(work)) {
                done.get();
            }
            List<MatchResult> noted = NOTED.matcher(server.output()).results().toList();
            for (MatchResult line : noted.subList(read, noted.size())) {
                String subject = line.group(3);
                if (line.group(2).startsWith("serves")) {
                    assertThat(labels.put(
                                    line.group(1), subject.isEmpty() ? List.of() : List.of(subject.split(", ", -1))))
                            .isNull();
                } else if (line.group(2).endsWith("table")) {
                    assertThat(covers(requireNonNull(labels.get(line.group(1))), List.of(subject)))
                            .as(line.group())
                            .isTrue();
                } else {
                    callersOf
                            .computeIfAbsent(line.group(1), any -> new HashSet<>())
                            .add(subject);
                    List<String> label = requireNonNull(labels.get(line.group(1)));
                    assertThat(Stream.of(before, grants))
                            .as("%s, whose label is %s", line.group(), label)
                            .anyMatch(then -> covers(then.getOrDefault(subject, Set.of()), label));
                }
            }
            read = noted.size();
        }
        assertThat(callersOf).hasSizeGreaterThan(1);
        String busiest = Collections.max(
                        callersOf.entrySet(),
                        Comparator.comparingInt(each -> each.getValue().size()))
                .getKey();
        assertThat(callersOf.get(busiest)).hasSizeGreaterThan(3);
        String heap = heapOf(busiest);
        assertThat(secrets.values().stream()
                        .map(Secret::text)
                        .filter(heap::contains)
                        .count())
                .isZero();
    }

    @Test
    void aRevocationEndsAQueryWhetherItSendsRowsOrNot() throws IOException {
        serve("");
        addCaller("exporter", "a", "b");
        addCaller("cruncher", "a");
        try (RemoteResult export = client("exporter").query("SELECT range FROM a.x, range(100000000000000)", null)) {
            assertThat(export.next()).isNotNull();
            CompletableFuture<?> crunching = CompletableFuture.supplyAsync(() -> rows("cruncher", ENDLESS), threads);
            await().atMost(Duration.ofMinutes(1)).until(() -> server.output().contains("gets a call of cruncher"));

            change(ChangeAccess.removeGrants(read("exporter", "a")));
            change(ChangeAccess.removeKey(
                    requireNonNull(secrets.get("cruncher")).keyFor("cruncher").id()));

            AtomicLong later = new AtomicLong();
            assertThatThrownBy(() -> {
                        while (export.next() != null && later.incrementAndGet() < 50_000_000) {}
                    })
                    .hasMessageContaining("expected a grant of read on a.x");
            assertThat(crunching)
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("revoked");
        }
    }

    @Test
    void shortQueriesKeepTheirRunnerBesideLongOnesThatFillEverySlot() throws Exception {
        serve("--max-queries 2");
        Stream.of("ana", "bo", "cy", "di").forEach(caller -> addCaller(caller, "a"));
        Stream.of("ana", "bo")
                .forEach(
                        caller -> assertThat(rows(caller, "SELECT id FROM a.x")).hasSize(1));
        try (RemoteResult export = client("bo").query("SELECT range FROM a.x, range(100000000000000)", null);
                RemoteResult endless = client("cy").query(ENDLESS, null);
                RemoteResult waiting = client("di").query(ENDLESS, null)) {
            assertThat(export.next()).isNotNull();
            long began = System.nanoTime();
            while (System.nanoTime() - began < Duration.ofSeconds(4).toNanos()) {
                assertThat(rows("ana", "SELECT id FROM a.x")).hasSize(1);
            }
            assertThat(runnersOf("ana")).hasSize(1);
            assertThat(runnersOf("bo")).hasSize(2);
            Stream.of(export, endless, waiting).forEach(RemoteResult::cancel);
        }
    }

    @Test
    void whoCrashesASharedRunnerCostsNoAnswerAndSharesNoMore() throws IOException {
        serve("");
        Stream.of("eve", "mallory").forEach(caller -> addCaller(caller, "a"));
        CompletableFuture<?> slow = CompletableFuture.supplyAsync(
                () -> rows("eve", "SELECT count(*) FROM a.x HAVING sleep_ms(3000 + count(*)) IS NULL"), threads);
        await().atMost(Duration.ofMinutes(1)).until(() -> !runnersOf("eve").isEmpty());

        assertThatThrownBy(() -> rows("mallory", CRASHES)).hasMessageContaining("ended unexpectedly");

        assertThat(slow).succeedsWithin(Duration.ofMinutes(1)).hasToString("[[1]]");
        int seen = server.output().length();
        assertThat(rows("mallory", "SELECT id FROM a.x")).hasSize(1);
        assertThat(server.output().substring(seen)).contains("serves one credential");
    }

    @Test
    void idleRunnersGiveWayToNewLabelsWithinTheMemory() throws IOException {
        serve("--query-memory 64 --memory 1344");
        for (int number = 0; number < 8; number++) {
            addCaller("owner" + number, "own" + number);
            assertThat(rows("owner" + number, "SELECT 1")).hasSize(1);
            addCaller("writer" + number, "own" + number);
            String writer = "writer" + number;
            assertThatThrownBy(() -> client(writer).execute("DELETE FROM a.x"))
                    .hasMessageContaining("expected a grant");
        }
        assertThat(server.output()).contains("fill the --memory of 1344 MiB");
        await().until(() -> server.handle().children().count() <= 7);
    }

    @Test
    void listingsNeedNoRunnerAsTheMetricsShow() throws IOException {
        try (Port port = Port.reserveAny()) {
            serve("--metrics " + Port.HOST + ":" + port.number());
            addCaller("lister", "a", "c.x");

            assertThat(rows("lister", "SHOW TABLES")).hasToString("[[a.x], [a.y], [c.x]]");
            assertThat(server.output()).doesNotContain("serves");
            assertThatThrownBy(() -> rows("lister", "FROM b.x")).hasMessageContaining("expected a grant");
            try (InputStream metrics = URI.create("http://%s:%s/metrics".formatted(Port.HOST, port.number()))
                    .toURL()
                    .openStream()) {
                assertThat(new String(metrics.readAllBytes(), UTF_8).lines())
                        .contains(
                                "fedcat_sql_calls_total{status=\"OK\"} 1",
                                "fedcat_sql_calls_total{status=\"PERMISSION_DENIED\"} 1",
                                "fedcat_sql_call_seconds_bucket{le=\"+Inf\"} 2",
                                "fedcat_sql_runner_starts_total 1");
            }
        }
    }

    @Test
    void theInformationSchemaShowsOnlyTheCallersTablesAndEntersNoNarrowerRunner() throws IOException {
        serve("");
        addCaller("narrow", "a");
        addCaller("wide", "a", "c.x");
        assertThat(rows("narrow", "SELECT schema_name FROM information_schema.schemata"))
                .hasToString("[[a]]");

        assertThat(rows("wide", """
                SELECT t.table_schema, tables.table_name, t.column_name, t.data_type, t.ordinal_position
                FROM INFORMATION_SCHEMA.Tables JOIN "information_schema"."columns" t USING (table_schema, table_name), a.x
                WHERE t.ordinal_position > x.id AND 'information_schema.tables' LIKE '%.tables' ORDER BY ALL"""))
                .hasToString("[[a, x, name, VARCHAR, 2], [a, y, name, VARCHAR, 2], [c, x, name, VARCHAR, 2]]");

        assertThat(server.output()).contains("serves the readers of [a]", "serves the readers of [a, c.x]");
    }

    private void serve(String options) throws IOException {
        server =
                new SqlServerProcess(cluster, (options + " --locations " + dir).strip(), Map.of("FEDCAT_LOG", "DEBUG"));
    }

    /** @param grants the caller's, before and after a change that runs beside the query */
    private boolean join(String caller, List<String> named, String dot, List<Set<String>> grants) {
        String sql = "SELECT l.name, r.name FROM %s l, %s r"
                .formatted(named.get(0), named.get(1).replace(".", dot));
        try {
            assertThat(rows(caller, sql)).containsExactly(List.copyOf(named));
            assertThat(grants).as("%s: %s", caller, sql).anyMatch(scopes -> covers(scopes, named));
        } catch (CatalogException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.FORBIDDEN);
            assertThat(grants).as("%s: %s", caller, sql).anyMatch(scopes -> !covers(scopes, named));
        }
        return true;
    }

    private static boolean covers(Collection<String> scopes, List<String> inner) {
        return inner.stream()
                .allMatch(scope -> scopes.contains(scope) || scopes.contains(scope.replaceFirst("\\..*", "")));
    }

    private Set<String> runnersOf(String caller) throws IOException {
        return NOTED.matcher(server.output())
                .results()
                .filter(line -> line.group(3).equals(caller))
                .map(line -> line.group(1))
                .collect(Collectors.toSet());
    }

    private static String heapOf(String pid) throws IOException, InterruptedException {
        Path heap = dir.resolve(pid + ".hprof");
        new ProcessBuilder(Jvm.JAVA.resolveSibling("jcmd").toString(), pid, "GC.heap_dump", "-all", heap.toString())
                .start()
                .waitFor();
        return Files.readString(heap, ISO_8859_1);
    }

    private List<List<@Nullable Object>> rows(String caller, String sql) {
        try (RemoteResult result = client(caller).query(sql, null)) {
            return Stream.generate(result::next).takeWhile(Objects::nonNull).toList();
        }
    }

    private SqlServerClient client(String caller) {
        return requireNonNull(clients.get(caller));
    }

    private void addCaller(String caller, String... scopes) {
        Secret secret = Secret.random();
        secrets.put(caller, secret);
        change(ChangeAccess.addKey(
                secret.keyFor(caller),
                Stream.of(scopes).map(scope -> read(caller, scope)).toArray(Grant[]::new)));
        try {
            clients.put(
                    caller,
                    new SqlServerClient(
                            URI.create(server.url()),
                            cluster.clientOptions().credentials().showing(secret.text())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Grant read(String caller, String scope) {
        return new Grant(caller, Privilege.READ, new Scope(scope));
    }

    private static boolean change(ChangeAccess change) {
        operator.submit(change).join().orThrow();
        return true;
    }
}
