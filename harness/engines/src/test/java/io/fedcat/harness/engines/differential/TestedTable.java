package io.fedcat.harness.engines.differential;

import static io.fedcat.harness.engines.differential.Samples.pick;
import static io.fedcat.harness.engines.differential.TableModel.KEY;
import static io.fedcat.model.table.SourceKind.FILES;
import static io.fedcat.model.table.SourceKind.LOG;
import static io.fedcat.model.table.SourceKind.ROWS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.parquet.IcebergTypes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Types;

/**
 * A real table and its model. Each method does one thing to both, and checks that the thing really happened. Each source is
 * named after its kind.
 */
final class TestedTable implements AutoCloseable {
    static final int LANES = 3;

    /**
     * The front refuses attached UUIDs, and Trino fails on an attached float that has been widened. So the attached table of {@link
     * Setup#BEHIND_THE_FRONT} lacks these columns. It lacks the nested ones too, with which the front would show only copies of its files.
     */
    private static final List<String> NOT_FOR_STOCK_ENGINES = List.of("uid", "rough", "route", "cargo");

    private static final int BATCH = 24;
    private static final int CORRECTIONS = 30;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Deployment deployment;
    private final FedcatCommand fedcat;
    private final String name;
    private final Random random;
    private final Samples samples;
    private final RowGenerator generator;
    private final RecordFormat format;

    /** Each writes one more batch, to a lane of its own. */
    private final List<RecordFormat> otherFormats;

    private final Optional<TopicProducer> producer;
    private final Optional<IcebergOwner> owner;
    private TableModel model;
    private boolean pinned;

    TestedTable(Deployment deployment, Setup setup, TableModel empty, Random random, Samples samples) {
        this.deployment = deployment;
        this.fedcat = deployment.fedcat(setup.host());
        this.name = setup.table();
        this.random = random;
        this.samples = samples;
        this.generator = new RowGenerator(random, samples);
        this.model = empty;

        Path home = deployment.homeOf(name);
        String files = setup.usesS3() ? deployment.s3().location() + "/" + name : home.toString();
        create(setup, home, files + "/fedcat");
        otherFormats = setup.hasBadRecords()
                ? List.of(new ProtobufFormat(deployment.standIns()), RecordFormat.withJsonSchema(deployment.standIns()))
                : List.of();
        format = setup == Setup.AVRO_ON_DISK ? new AvroFormat(deployment.avroSchemas()) : RecordFormat.JSON;
        producer = setup.usesServers()
                ? Optional.of(new TopicProducer(deployment.kafka().addresses(), name))
                : Optional.empty();
        owner = setup.attachesHistory()
                ? Optional.of(new IcebergOwner(
                        home,
                        files + "/owned",
                        deployment.s3().settings(),
                        schemaOfHistory(setup),
                        setup != Setup.BEHIND_THE_FRONT))
                : Optional.empty();
        owner.ifPresent(history -> attachHistory(history, setup));
    }

    TableModel model() {
        return model;
    }

    /** Has the owner of the attached table, if there is one, do a round of maintenance. */
    void maintainHistory() {
        owner.ifPresent(IcebergOwner::maintain);
    }

    void writeToLog() {
        if (producer.isEmpty()) {
            ingest(LOG);
            return;
        }
        long[] ends = IntStream.range(0, LANES)
                .mapToLong(lane -> producer.get().write(table(), lane, format, newRows(LOG)))
                .toArray();
        for (int lane = 0; lane < otherFormats.size(); lane++) {
            RecordFormat other = otherFormats.get(lane);
            List<Row> rows = generator.batch(model, LOG, BATCH / 2).stream()
                    .map(row -> other.fit(row, model))
                    .toList();
            model = model.insert(rows);
            ends[lane] = producer.get().write(table(), lane, other, rows);
        }
        // Kafka makes a transaction's records readable a moment after it has acknowledged the commit.
        await("the publisher").atMost(PATIENCE).pollInSameThread().until(() -> {
            fedcat.run("publisher", name, "--once");
            return IntStream.range(0, LANES).allMatch(lane -> lanes(LOG).end().get(lane) >= ends[lane]);
        });
    }

    void ingest(SourceKind store) {
        List<String> lines = newRows(store).stream()
                .map(row -> RecordFormat.json(row.values()).toString())
                .toList();
        fedcat.runWithInput(lines, "ingest", name, "--source=" + store);
    }

    /** Loads rows from CSV straight into the files. */
    void load() {
        List<String> names = List.copyOf(model.columns().keySet());
        List<String> lines = new ArrayList<>(List.of(String.join(",", names)));
        for (Row row : newRows(FILES)) {
            ObjectNode values = RecordFormat.json(row.values());
            lines.add(
                    names.stream().map(column -> csvField(values.path(column))).collect(joining(",")));
        }
        assertThat(fedcat.runWithInput(lines, "load", name, "-", "--format=csv"))
                .startsWith("Loaded %s rows".formatted(lines.size() - 1));
    }

    private static String csvField(JsonNode value) {
        return value.isMissingNode() || value.isNull()
                ? ""
                : '"' + (value.isTextual() ? value.textValue() : value.toString()).replace("\"", "\"\"") + '"';
    }

    void handOff(SourceKind from, SourceKind to) {
        assertThat(model.rowsIn(from)).as("rows to hand off").isNotEmpty();
        fedcat.run("mover", name, "--once", "--from=" + from, "--to=" + to, "--leave=0s");
        assertThat(lanes(from).start())
                .as("the start of the %s after a hand-off", from)
                .isEqualTo(lanes(from).end());
        model = model.handOff(from, to);
    }

    /** Updates and deletes random rows of the row store, some of them several times. */
    void correct() {
        List<String> lines = new ArrayList<>();
        while (lines.size() < CORRECTIONS) {
            long id = pick(random, model.rowsIn(ROWS)).id();
            String column = pick(random, List.copyOf(model.columns().keySet()));
            ObjectNode correction = JsonNodeFactory.instance.objectNode();
            correction.putObject("key").put(KEY, id);
            if (column.equals(KEY) || random.nextInt(8) == 0) {
                correction.put("delete", true);
                model = model.delete(id);
            } else if (random.nextInt(5) == 0) {
                correction.putObject("set").putNull(column);
                model = model.update(id, column, null);
            } else {
                Object value = NestedSamples.of(model.anyType(column), random, samples);
                correction.set("set", RecordFormat.json(Map.of(column, value)));
                model = model.update(id, column, value);
            }
            lines.add(correction.toString());
        }
        fedcat.runWithInput(lines, "correct", name, "-");
    }

    /** Kills a random row of each store that has several, by a statement. */
    void deleteSome() {
        List<Long> ids = Stream.of(LOG, ROWS, FILES)
                .map(model::rowsIn)
                .filter(rows -> rows.size() > 1)
                .map(rows -> pick(random, rows).id())
                .toList();
        fedcat.run(
                "sql",
                "DELETE FROM %s WHERE %s IN (%s)"
                        .formatted(name, KEY, ids.stream().map(String::valueOf).collect(joining(", "))));
        ids.forEach(id -> model = model.delete(id));
    }

    void fold() {
        assertThat(files().manifests()).as("manifests to fold").isNotEmpty();
        fedcat.run("folder", name, "--once", "--source=files", "--file-mib=0");
        assertThat(files().manifests()).as("manifests after a fold").isEmpty();
    }

    void compact() {
        FileBounds before = files();
        fedcat.run("folder", name, "--once", "--source=files");
        assertThat(files().snapshot()).as("the snapshot after a compaction").isNotEqualTo(before.snapshot());
    }

    /** Brings the cache up to date, and checks that it then holds every row of the log and the row store. */
    void render() {
        fedcat.run("renderer", name, "--once");
        Table table = table();
        try (Stores stores = deployment.openStores()) {
            assertThat(stores.cache(table).available(table).gaps())
                    .as("positions that the renderer left out")
                    .isEmpty();
        }
    }

    /** Makes the edits in one commit. */
    void alter(List<SchemaEdit> edits) {
        Table before = table();
        commit(new Alter(before.name(), before.schema().id(), edits));
        edits.forEach(edit -> model = model.alter(edit));
    }

    /** Drops a column, and has another column take over its field in the log. */
    void remapInLog(String column, String dropped) {
        Table before = table();
        String field = requireNonNull(RecordFormat.logFields(before).get(dropped));
        commit(new Alter(
                before.name(),
                before.schema().id(),
                List.of(new SchemaEdit.Drop(dropped), new SchemaEdit.Remap(column, LOG.toString(), field))));
        model = model.remapInLog(column, dropped).drop(dropped);
    }

    /** Keeps the present version readable, and returns it. */
    long pin() {
        long version = cut().version();
        fedcat.run("pin", "take", name, "--version=" + version);
        pinned = true;
        return version;
    }

    void releasePin() {
        pinned = false;
        fedcat.run("pin", "release", name);
    }

    /** A read at a version through the front pins it for longer than the test runs. */
    void releaseFrontsPins() {
        // Another table's pin may go too. That table has a pin of its own for as long as it reads at that version.
        synchronized (TestedTable.class) {
            deployment.client().pins().join().pins().stream()
                    .filter(pin -> pin.holder().equals("iceberg-rest"))
                    .forEach(pin -> fedcat.run("pin", "release", pin.name()));
        }
    }

    /** Runs the collector as soon as the horizon has reached a version. Returns whether it freed anything. */
    boolean collect(long horizon) {
        // The horizon is the whole catalog's, so another scenario's pin holds it back until that scenario gets on, or
        // fails.
        await("the release of older pins")
                .forever()
                .until(() -> deployment.client().pins().join().pins().stream()
                        .noneMatch(pin -> pin.name().startsWith(Setup.NAMESPACE) && pin.version() < horizon));
        await("the horizon")
                .atMost(PATIENCE)
                .until(() -> deployment.client().clock().join().horizon() >= horizon);
        return fedcat.run("collector", name, "--once", "--json").contains("\"collected\"");
    }

    Cut cut() {
        return deployment.client().cut(TableName.parse(name)).join().cut();
    }

    @Override
    public void close() {
        if (pinned) {
            releasePin();
        }
        producer.ifPresent(TopicProducer::close);
        owner.ifPresent(IcebergOwner::close);
    }

    private void create(Setup setup, Path home, String files) {
        List<ColumnSpec> columns = model.columns().keySet().stream()
                .map(column -> new ColumnSpec(column, model.anyType(column), column.equals(KEY)))
                .toList();
        List<SourceSpec> sources = new ArrayList<>();
        if (setup.usesServers()) {
            sources.add(new SourceSpec(
                    "log",
                    SourceKind.LOG,
                    "kafka://%s/%s?trim=true".formatted(deployment.kafka().addresses(), name),
                    LANES,
                    LaneVector.EMPTY,
                    null,
                    0,
                    setup == Setup.JSON_ON_S3 ? RecordFormat.asDebezium(columns) : Map.of()));
            sources.add(SourceSpec.rows("rows", deployment.postgres().location() + "/postgres", LANES));
        } else {
            sources.add(SourceSpec.log("log", home.resolve("log").toString(), LANES));
            sources.add(SourceSpec.rows("rows", home.resolve("rows").toString(), LANES));
        }
        sources.add(SourceSpec.files("files", files));
        if (setup.hasBadRecords()) {
            sources.replaceAll(source -> source.kind() == LOG ? source.with(BadRecords.SET_ASIDE) : source);
        }
        commit(new CreateTable(
                TableName.parse(name),
                columns,
                sources,
                null,
                setup.layout().partitionBy(),
                setup.layout().sortBy()));
        if (setup.usesServers()) {
            fedcat.run("table", "trim", name, "--yes");
        }
    }

    /** The front needs the ids of fedcat's own files. Otherwise the fields are in another order, so that the ids differ. */
    private List<Types.NestedField> schemaOfHistory(Setup setup) {
        boolean forFront = setup == Setup.BEHIND_THE_FRONT;
        List<String> names = new ArrayList<>(model.columns().keySet());
        if (!forFront) {
            Collections.sort(names);
        }
        AtomicInteger innerIds = new AtomicInteger(200);
        return IntStream.range(0, names.size())
                .mapToObj(i -> Types.NestedField.optional(
                        i + 1,
                        names.get(i),
                        IcebergTypes.of(model.anyType(names.get(i)).numbered(innerIds::incrementAndGet))))
                .toList();
    }

    private void attachHistory(IcebergOwner history, Setup setup) {
        boolean forFront = setup == Setup.BEHIND_THE_FRONT;
        List<String> absent = forFront ? NOT_FOR_STOCK_ENGINES : List.of();
        absent.forEach(history::dropColumn);
        for (int file = 0; file < LANES; file++) {
            List<Row> rows = Stream.generate(() -> generator.batch(model, FILES, BATCH))
                    .limit(2)
                    .flatMap(List::stream)
                    .map(row -> forFront ? fitForStockEngines(row) : row)
                    .toList();
            model = model.insert(rows);
            history.append(rows);
            if (file == 0 && setup.followsHistory()) {
                deployment.standIns().setCurrentMetadata(name, history.currentMetadata());
                attach(absent, name, "--rest=" + deployment.standIns().url(), "--follow");
            }
        }
        history.deleteTwoRows().forEach(id -> model = model.delete(id));
        if (setup.followsHistory()) {
            follow(history);
        } else {
            attach(absent, history.tagForAttaching());
        }
    }

    /** Runs a pool until it has found the owner's latest commit. */
    private void follow(IcebergOwner history) {
        FileBounds before = table().source("history").files();
        deployment.standIns().setCurrentMetadata(name, history.tagForAttaching());
        fedcat.runDuring(
                () -> await("the owner's commit")
                        .atMost(PATIENCE)
                        .until(() -> !table().source("history").files().equals(before)),
                "workers",
                name);
    }

    private void attach(List<String> absent, String... how) {
        List<String> arguments = new ArrayList<>(List.of("table", "attach-iceberg", name));
        arguments.addAll(List.of(how));
        absent.forEach(column -> arguments.add("--absent=" + column));
        fedcat.run(arguments.toArray(String[]::new));
    }

    /** The front also refuses an attached -0.0. */
    private static Row fitForStockEngines(Row row) {
        Map<String, Object> values = new HashMap<>(row.values());
        values.keySet().removeAll(NOT_FOR_STOCK_ENGINES);
        values.values().removeIf(value -> value.equals(-0.0) || value.equals(-0.0f));
        return new Row(row.store(), values);
    }

    private List<Row> newRows(SourceKind store) {
        List<Row> rows = generator.batch(model, store, BATCH);
        model = model.insert(rows);
        return rows;
    }

    private Table table() {
        return cut().table();
    }

    private LaneBounds lanes(SourceKind store) {
        return table().source(store.toString()).lanes();
    }

    private FileBounds files() {
        return table().source(FILES.toString()).files();
    }

    private void commit(Change change) {
        deployment.client().submit(Commit.of("test", change)).join().orThrow();
    }
}
