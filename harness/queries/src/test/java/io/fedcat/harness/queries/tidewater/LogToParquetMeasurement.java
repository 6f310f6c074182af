package io.fedcat.harness.queries.tidewater;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * What each stage from a topic to Parquet costs, in processor seconds for a million events. See journal/decisions/log-to-parquet.md.
 *
 * <pre>
 * serve DIRECTORY                             starts a broker, fills three topics, and prints its location
 * measure DIRECTORY LOCATION TOPIC STAGE...   each stage five times, in rounds of about 100,000 events
 * </pre>
 */
final class LogToParquetMeasurement {
    private static final int LANES = Timetable.LANES;
    private static final int ROUND = 100_000;

    @SuppressWarnings("UnusedVariable") // The names are those of the topics.
    private enum Topic {
        json(Traffic.Format.json, 0, 3_000_000),
        avro(Traffic.Format.avro, 0, 3_000_000),
        wide(Traffic.Format.json, 92, 300_000);

        private final Traffic.Format format;
        private final int extraColumns;
        private final int events;

        Topic(Traffic.Format format, int extraColumns, int events) {
            this.format = format;
            this.extraColumns = extraColumns;
            this.events = events;
        }
    }

    private enum Stage {
        /** Fetches published ranges, and decodes no record. */
        fetch,
        decode,
        write,
        /** As a publisher, which also learns the ends and their marks. */
        publish,
        /** Compacts what was written. */
        merge
    }

    private final Topic topic;
    private final LogStore log;
    private final FileStore files;
    private final Projection fromLog;
    private final Projection inFiles;
    private final List<Manifest> written = new ArrayList<>();

    private LogToParquetMeasurement(Path directory, String broker, Topic topic, Stores stores) {
        List<Column> columns = new ArrayList<>();
        for (Event.Column column : Event.columns(topic.extraColumns)) {
            columns.add(new Column(columns.size() + 1, column.name(), ScalarType.parse(column.type()), false));
        }
        Source events = source("log", SourceKind.LOG, broker + "/" + topic, columns, LaneBounds.NONE);
        Source lake =
                source("files", SourceKind.FILES, directory.resolve("lake").toString(), columns, FileBounds.NONE);
        Table table = new Table(
                TableName.parse("t.events"), 1, 1, new Schema(1, columns), List.of(events, lake), new CatalogId(1));
        this.topic = topic;
        this.log = stores.log(table, events);
        this.files = stores.files(table, lake);
        this.fromLog = Projection.all(table, events);
        this.inFiles = Projection.all(table, lake);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("serve")) {
            serve(directory);
            return;
        }
        try (Stores stores = new Stores(new StoreSettings(Map.of(
                arguments[2],
                Map.of("avro.schema.directory", directory.resolve("schemas").toString()))))) {
            LogToParquetMeasurement measurement =
                    new LogToParquetMeasurement(directory, arguments[2], Topic.valueOf(arguments[3]), stores);
            Arrays.stream(arguments).skip(4).map(Stage::valueOf).forEach(measurement::report);
        } finally {
            Disk.deleteTree(directory.resolve("lake"));
        }
    }

    private static void serve(Path directory) throws IOException, InterruptedException {
        Files.writeString(
                Files.createDirectories(directory.resolve("schemas")).resolve("event.avsc"),
                RecordEncoder.avroSchema(Event.columns(0)).toString());
        try (KafkaBroker broker = new KafkaBroker(directory.resolve("kafka"))) {
            broker.start();
            for (Topic topic : Topic.values()) {
                broker.createTopic(topic.name(), LANES, Map.of());
                fill(broker, topic);
            }
            System.out.println(broker.location());
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    /** In the batches that 400,000 events a second make in 20 ms. */
    private static void fill(KafkaBroker broker, Topic topic) {
        Traffic traffic = new Traffic();
        traffic.format = topic.format;
        traffic.extraColumns = topic.extraColumns;
        RecordEncoder encoder = RecordEncoder.of(traffic);
        Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        Map<String, Object> settings = Map.of("bootstrap.servers", broker.address(), "linger.ms", 1000);
        try (Producer<byte[], byte[]> producer =
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int n = 0; n < topic.events; n++) {
                Event event = new Event(Event.idOf(1, n % LANES, n / LANES), n % LANES, start.plusMillis(n / 400));
                var unused =
                        producer.send(new ProducerRecord<>(topic.name(), event.lane(), null, encoder.encode(event)));
                if (n % 8000 == 7999) {
                    producer.flush();
                }
            }
        }
    }

    private void report(Stage stage) {
        StringBuilder line = new StringBuilder("%s %-8s".formatted(topic, stage));
        for (int run = 0; run < 5; run++) {
            Duration before = processorTime();
            long events = run(stage);
            if (events != topic.events) {
                throw new IllegalStateException("expected %s events; found %s".formatted(topic.events, events));
            }
            line.append(" %6.2f".formatted(processorTime().minus(before).toNanos() / 1e3 / events));
        }
        try (Stream<DataFile> listed = files.list(FileBounds.NONE.with(null, written), inFiles)) {
            System.out.printf(
                    "%s   %.1f bytes an event%n",
                    line, listed.mapToLong(DataFile::bytes).sum() / (double) topic.events);
        }
    }

    private long run(Stage stage) {
        if (stage == Stage.merge) {
            Snapshot folded = files.fold(2, inFiles, FileBounds.NONE.with(null, written));
            return files.count(files.compact(2, inFiles, folded, 1 << 30).orElseThrow());
        }
        written.clear();
        return stage == Stage.publish ? publish() : readRounds(stage);
    }

    private long publish() {
        long[] ends = new long[LANES];
        long[] revisions = new long[LANES];
        for (long events = 0; ; ) {
            LogTail tail = log.tail(
                    new LaneBounds(LaneVector.zeros(LANES), LaneVector.of(ends), LaneVector.of(revisions)),
                    IntStream.range(0, LANES).boxed().toList(),
                    200L * ROUND);
            if (tail.grown().isEmpty()) {
                return events;
            }
            events += write(BatchReader.concat(tail.grown(), tail.reader(fromLog)));
            for (LaneRange range : tail.grown()) {
                ends[range.lane()] = range.to();
                revisions[range.lane()] = range.revision();
            }
        }
    }

    private long readRounds(Stage stage) {
        LaneVector ends = log.ends(LANES);
        int step = ROUND / LANES / (topic == Topic.wide ? 10 : 1);
        long events = 0;
        for (long from = 0; from < ends.get(0); from += step) {
            List<LaneRange> ranges = new ArrayList<>();
            for (int lane = 0; lane < LANES; lane++) {
                ranges.add(
                        new LaneRange(lane, Math.min(from, ends.get(lane)), Math.min(from + step, ends.get(lane)), 1));
            }
            BatchReader rows = BatchReader.concat(ranges, log.prefetch(ranges, fromLog));
            events += stage == Stage.fetch
                    ? ranges.stream().mapToLong(LaneRange::length).sum()
                    : stage == Stage.write ? write(rows) : count(rows);
        }
        return events;
    }

    private long write(BatchReader rows) {
        Manifest manifest = files.write(1, inFiles, rows).orElseThrow();
        written.add(manifest);
        return manifest.rows();
    }

    private static long count(BatchReader rows) {
        return Stream.generate(rows::next)
                .takeWhile(Objects::nonNull)
                .mapToLong(Batch::size)
                .sum();
    }

    private static Source source(String name, SourceKind kind, String location, List<Column> columns, Bounds bounds) {
        List<Field> mapping = columns.stream()
                .map(column -> new Field(column.id(), Source.freshField(kind, 0, column), 1, false))
                .toList();
        return new Source(name, kind, location, 0, mapping, bounds);
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
