package io.fedcat.harness.engines;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.contract.KeyedOrders;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.Running;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Every engine gives the same answers for one version, while rows move, are corrected and change their schema. */
@ExtendWith(Engines.Shared.class)
@Timeout(600)
class AgreementLongIT {
    private static final int ROUNDS = 5;

    /** Each could be used to skip files, and a mistake in that would lose rows. */
    private static final String FILTERED = """
            SELECT 1, count(*), sum(id) FROM %1$s WHERE up > 30 AND down < 0
            UNION ALL SELECT 2, count(*), sum(id) FROM %1$s WHERE id IN (3, 47) OR id BETWEEN 60 AND 85
            UNION ALL SELECT 3, count(*), sum(id) FROM %1$s WHERE column8 < DATE '1582-10-15'
            UNION ALL SELECT 4, count(*), sum(id) FROM %1$s WHERE column12 >= '\u00e9' OR column5 = -99.99
            UNION ALL SELECT 5, count(*), sum(id) FROM %1$s WHERE note = 'corrected'
            ORDER BY 1""";

    @Test
    void forOneVersionEveryEngineGivesEveryValueAlike(Engines engines) {
        compareUnderChurn(engines, columns -> engines.create("t.churn", columns));
    }

    @Test
    void andSoOnKafkaPostgresAndS3(Engines engines) {
        compareUnderChurn(engines, columns -> engines.createOnServers("t.served", columns));
    }

    @Test
    void aWidenedFloatReadsTheSameInTheLogAndInFiles(Engines engines) {
        LiveTable table = engines.create("t.widened", List.of("id long", "w float"));
        table.ingest(List.of(Map.of("id", 1, "w", "0.1")));
        table.moveAll(LiveTable.LOG, LiveTable.FILES);
        table.ingest(List.of(Map.of("id", 2, "w", "0.1")));
        table.alter(new SchemaEdit.Widen("w", ScalarType.parse("double")));
        table.ingest(List.of(Map.of("id", 4, "w", "0.1")));
        long beforeHandOff = table.cut().version();
        table.moveAll(LiveTable.LOG, LiveTable.FILES);

        for (Engine engine : engines.all()) {
            for (long version : List.of(beforeHandOff, table.cut().version())) {
                assertThat(engine.queryAt(version, "SELECT sum(id) FROM [t.widened] WHERE w > 0.1000000001e0"))
                        .as("%s at version %d", engine, version)
                        .containsExactly(List.of("3"));
            }
        }
    }

    @Test
    void everyEngineReadsTheCacheAndReadsAroundItWhenItIsGone(Engines engines) throws IOException {
        LiveTable table = engines.create("t.cached", List.of("id long"));
        table.ingest(List.of(Map.of("id", 1), Map.of("id", 2)));
        new Renderer(table.context(), Duration.ZERO).drain();
        Table cut = table.cut().table();
        Path log = new Location(cut.source(LiveTable.LOG).location()).path();
        Path hidden = log.resolveSibling("hidden");

        Files.move(log, hidden);
        assertSumEverywhere(engines, "from the cache alone");

        Files.move(hidden, log);
        for (CachedFile file :
                table.context().stores().cache(cut).available(cut).files()) {
            Files.delete(Path.of(file.path()));
        }
        assertSumEverywhere(engines, "from the log");
    }

    @Test
    void noEngineShowsADeadRowOfAFileTheCacheOrALog(Engines engines) {
        LiveTable table = engines.create("t.edited", List.of("id long", "n long"));
        for (long first = 0; first < 300; first += 100) {
            table.ingest(LongStream.range(first, first + 100)
                    .mapToObj(id -> Map.of("id", id, "n", 1))
                    .toList());
            if (first == 0) {
                table.moveAll(LiveTable.LOG, LiveTable.FILES);
            } else if (first == 100) {
                new Renderer(table.context(), Duration.ZERO).drain();
            }
        }
        long before = table.cut().version();
        new TableCorrector(table.context(), null)
                .apply(LongStream.of(7, 107, 207)
                        .boxed()
                        .flatMap(id -> Stream.of(
                                Correction.deletion(Map.of("id", id)),
                                Correction.update(Map.of("id", id + 1), Map.of("n", 100))))
                        .toList());

        for (Engine engine : engines.all()) {
            String totals = "SELECT count(*), sum(n) FROM [t.edited]";
            assertThat(engine.query(totals)).as("%s", engine).containsExactly(List.of("297", "594"));
            assertThat(engine.query("SELECT count(*) FROM [t.edited]"))
                    .as("%s", engine)
                    .containsExactly(List.of("297"));
            assertThat(engine.queryAt(before, totals)).as("%s", engine).containsExactly(List.of("300", "300"));
        }
    }

    /** Its rows and their replaced versions lie in the log, then also in segments, in a mover's file and in a rewritten one. */
    @Test
    void everyEngineShowsEachKeysLatestRow(Engines engines) {
        LiveTable table = engines.createKeyed("t.orders");
        Table empty = table.cut().table();
        KeyedOrders orders = new KeyedOrders();
        Map<Long, Map<String, String>> byVersion = new TreeMap<>();
        try (Publisher publisher =
                new Publisher(table.context().withSegmenting(Segmenting.ALWAYS), LiveTable.LOG, Duration.ZERO)) {
            for (Runnable first : List.<Runnable>of(
                    () -> {}, () -> {}, () -> table.moveAll(LiveTable.LOG, LiveTable.FILES), table.folder()::drain)) {
                first.run();
                orders.append(table.context().stores().log(empty, empty.source(LiveTable.LOG)), 5000);
                publisher.drain();
                byVersion.put(table.cut().version(), orders.answers("[t.orders]"));
                engines.all().forEach(engine -> assertAnswers(engine, engine::query, orders.answers("[t.orders]")));
            }
        }
        byVersion.entrySet().stream()
                .skip(1)
                .limit(1)
                .forEach(earlier -> engines.all()
                        .forEach(engine -> assertAnswers(
                                engine, query -> engine.queryAt(earlier.getKey(), query), earlier.getValue())));
    }

    private static void assertAnswers(
            Engine engine, Function<String, List<List<@Nullable String>>> ask, Map<String, String> answers) {
        answers.forEach((query, answer) -> assertThat(ask.apply(query))
                .as("%s on %s", engine, query)
                .containsExactly(List.of(answer.split(",", -1))));
    }

    @Test
    void theRightRowsAreLeftOutOfAFileWhoseRowGroupsAreSkipped(Engines engines) {
        LiveTable table = engines.create("t.grouped", List.of("id long", "n long"));
        List<Correction> deletions = new ArrayList<>();
        RowChanges.Builder rows =
                new RowChanges.Builder(table.cut().table(), table.cut().version());
        long sum = 0;
        for (long id = 0; id < 400_000; id++) {
            rows.add(List.of(id, id));
            if (id % 97 == 0 || (id >= 310_000 && id < 330_000)) {
                deletions.add(Correction.deletion(Map.of("id", id)));
            } else if (id >= 300_000) {
                sum += id;
            }
        }
        new Editor(table.context()).apply(rows::build);
        new TableCorrector(table.context(), null).apply(deletions);

        for (Engine engine : engines.all()) {
            assertThat(engine.query("SELECT sum(n) FROM [t.grouped] WHERE id >= 300000"))
                    .as("%s", engine)
                    .containsExactly(List.of(Long.toString(sum)));
            assertThat(engine.query("SELECT count(*) FROM [t.grouped]"))
                    .as("%s", engine)
                    .containsExactly(List.of(Integer.toString(400_000 - deletions.size())));
        }
    }

    private static void assertSumEverywhere(Engines engines, String how) {
        for (Engine engine : engines.all()) {
            assertThat(engine.query("SELECT sum(id) FROM [t.cached]"))
                    .as("%s, %s", engine, how)
                    .containsExactly(List.of("3"));
        }
    }

    /** Rows arrive faster than a query is planned, so two cuts would differ. */
    @Test
    void aQueryReadsOneCutHoweverManyTablesItNames(Engines engines) {
        LiveTable first = engines.create("t.leads", List.of("id long"));
        LiveTable second = engines.create("t.follows", List.of("id long"));
        try (Meanwhile writer = new Meanwhile(Duration.ZERO, id -> {
            first.ingest(List.of(Map.of("id", id)));
            second.ingest(List.of(Map.of("id", id)));
        })) {
            for (Engine engine : engines.all()) {
                for (int round = 0; round < ROUNDS; round++) {
                    List<@Nullable String> answer = engine.query("""
                            SELECT count(a.id) - count(b.id), count(a.id) - (SELECT count(*) FROM [t.follows])
                            FROM [t.leads] a FULL JOIN (SELECT id FROM [t.leads] WHERE id >= 0) b ON a.id = b.id""").get(0);
                    assertThat(answer).as("%s", engine).isIn(List.of("0", "0"), List.of("0", "1"));
                }
            }
        }
    }

    /** Each commit replaces rows and changes no key, so any mixture of two cuts has other counts. */
    @Test
    void joinsAndUnionsShowEachRowOnceUnderEdits(Engines engines) {
        List<Map<String, Long>> rows = LongStream.range(0, 10)
                .mapToObj(id -> Map.of("id", id, "n", 0L))
                .toList();
        List<LiveTable> tables = Stream.of("t.one", "t.other")
                .map(name -> engines.create(name, List.of("id long", "n long")))
                .toList();
        tables.forEach(table -> table.ingest(rows));

        try (Meanwhile editor = new Meanwhile(Duration.ofMillis(20), step -> {
            LiveTable table = tables.get(step % 2);
            new TableCorrector(table.context(), null)
                    .apply(List.of(Correction.update(Map.of("id", step % 7L), Map.of("n", (long) step))));
            if (step % 100 < 2) {
                table.folder().drain();
            }
        })) {
            for (Engine engine : engines.all()) {
                for (int round = 0; round < ROUNDS; round++) {
                    assertThat(engine.query("""
                            SELECT count(*), sum(id) FROM [t.one] a JOIN [t.other] b USING (id)
                            UNION ALL SELECT count(*), sum(id) FROM [t.one] a JOIN [t.one] b USING (id, n)
                            UNION ALL SELECT count(*), sum(id) FROM [t.other]"""))
                            .as("%s", engine)
                            .containsExactlyElementsOf(Collections.nCopies(3, List.of("10", "45")));
                }
            }
        }
    }

    private static void compareUnderChurn(Engines engines, Function<List<String>, LiveTable> create) {
        try (Churn churn = new Churn(create);
                Running folder = churn.table().folder().start()) {
            Set<Long> shapes = new HashSet<>();
            while (shapes.size() < Churn.SHAPES) {
                Cut cut = await().atMost(Duration.ofMinutes(2))
                        .pollInterval(Duration.ofMillis(20))
                        .until(
                                churn.table()::cut,
                                next -> churn.corrected() > 0
                                        && churn.table().isSpread(next.table())
                                        && shapes.add(next.table().schema().id() % Churn.SHAPES));
                compare(engines.all(), churn.table(), cut);
            }
        }
    }

    private static void compare(List<Engine> engines, LiveTable table, Cut cut) {
        String name = "[" + cut.table().name() + "]";
        List<Column> columns = cut.table().schema().columns();
        List<List<@Nullable Object>> stored = TableScan.of(cut.table())
                .rows(table.context().stores())
                .toList()
                .stream()
                .sorted(Comparator.comparing(row -> (Long) requireNonNull(row.get(0))))
                .map(Row::values)
                .toList();
        assertThat(stored.stream().map(row -> row.subList(0, Churn.STEADY.size())))
                .as("every row once, as it was written")
                .isEqualTo(LongStream.range(0, stored.size())
                        .mapToObj(Churn::valuesOf)
                        .toList());

        List<List<@Nullable String>> filtered = engines.get(0).queryAt(cut.version(), FILTERED.formatted(name));
        assertThat(filtered.get(4).get(1)).as("corrected rows").isNotEqualTo("0");
        for (Engine engine : engines) {
            assertThat(engine.queryAt(cut.version(), "SELECT * FROM %s ORDER BY id".formatted(name)))
                    .as("%s at version %d", engine, cut.version())
                    .map(row -> typed(row, columns))
                    .isEqualTo(stored);
            assertThat(engine.queryAt(cut.version(), FILTERED.formatted(name)))
                    .as("%s", engine)
                    .isEqualTo(filtered);
        }
    }

    private static List<@Nullable Object> typed(List<@Nullable String> row, List<Column> columns) {
        assertThat(row).hasSameSizeAs(columns);
        return IntStream.range(0, row.size())
                .mapToObj(i -> row.get(i) == null
                        ? null
                        : Values.fit(requireNonNull(row.get(i)), columns.get(i).type()))
                .toList();
    }
}
