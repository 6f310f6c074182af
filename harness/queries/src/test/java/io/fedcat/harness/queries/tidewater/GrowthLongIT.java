package io.fedcat.harness.queries.tidewater;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.queries.rig.S3Requests;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.Patience;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.turn.TableClient;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a table's daily work asks of S3 does not grow with its history. */
class GrowthLongIT {
    private static final int WARM_UP_ROUNDS = 3;
    private static final int ROWS = 100;

    /** One manifest lists 8,000 files. */
    private static final int FOR_A_SECOND_MANIFEST = 3;

    @Test
    void tenTimesTheFilesTakeNoMoreRequests(@TempDir Path dir) throws IOException {
        Vertx vertx = Vertx.vertx();
        try (S3Server s3 = new S3Server(dir.resolve("s3"));
                LocalCluster catalog = LocalCluster.in(dir.resolve("catalog"))
                        .nodes(1)
                        .retention(Duration.ofSeconds(1))
                        .inMemory()
                        .start();
                FedcatClient client = catalog.connect()) {
            s3.start();
            Map<String, S3Requests> small = requestsWith(1_000, vertx, s3, client, dir);
            Map<String, S3Requests> large = requestsWith(10_000, vertx, s3, client, dir);

            System.out.println("1,000 files: " + small + "\n10,000 files: " + large);
            small.forEach((step, few) -> {
                S3Requests many = Objects.requireNonNull(large.get(step));
                assertThat(few.all()).as(step).isPositive();
                assertThat(many.listings()).as("listings of " + step).isLessThanOrEqualTo(few.listings());
                assertThat(many.all()).as(step).isLessThanOrEqualTo(few.all() + FOR_A_SECOND_MANIFEST);
            });
        } finally {
            vertx.close().await();
        }
    }

    /** By step, in the last of some rounds. */
    private static Map<String, S3Requests> requestsWith(
            int files, Vertx vertx, S3Server s3, FedcatClient client, Path dir) throws IOException {
        TableName name = TableName.parse("tidewater.with_" + files);
        SlowS3 proxy = new SlowS3(vertx, URI.create("http://" + s3.address()));
        try (S3FileIO bucket = new S3FileIO();
                Stores stores = new Stores(new StoreSettings(Map.of(s3.location(), proxy.inFrontOf(s3.settings()))))) {
            bucket.initialize(s3.settings());
            create(name, client, dir.resolve("log-" + files), s3.location() + "/" + files);
            WorkerContext context = WorkerContext.of(client, stores, name, "growth")
                    .withListener(event ->
                            assertThat(event.step()).as(event.toString()).isNotEqualTo(Step.FAILED));
            try (PaddedFiles padded = new PaddedFiles(vertx, bucket, s3.location(), dir.resolve("pack-" + files))) {
                proxy.standIn(padded::answer);
                new HistoryWriter(
                                History.of(files, 10, false),
                                bucket,
                                s3.location(),
                                padded,
                                context,
                                new TableClient(context).table())
                        .writeOwnFiles(client);
                Map<String, Runnable> steps = stepsOf(context);
                Map<String, S3Requests> requests = new LinkedHashMap<>();
                for (int round = 0; round <= WARM_UP_ROUNDS; round++) {
                    steps.forEach((step, work) -> {
                        S3Requests before = proxy.requests();
                        work.run();
                        requests.put(step, proxy.requests().minus(before));
                    });
                }
                return requests;
            }
        }
    }

    private static Map<String, Runnable> stepsOf(WorkerContext context) {
        Mover mover = new Mover(context, Route.of(Deployment.LOG, "files").every(Duration.ZERO));
        // No file is small enough to be compacted, so that all rounds are alike.
        Folder folder = new Folder(context, "files", Duration.ZERO, 1);
        Collector collector = new Collector(context, Duration.ZERO);
        AtomicLong nextId = new AtomicLong(1L << 60);
        Map<String, Runnable> steps = new LinkedHashMap<>();
        steps.put("a hand-off", () -> {
            new Ingester(context, Deployment.LOG)
                    .write(LongStream.range(0, ROWS)
                            .mapToObj(row -> Map.of("event_id", nextId.getAndIncrement()))
                            .toList());
            mover.drain();
        });
        steps.put("a fold", folder::drain);
        steps.put("a query of the new rows", () -> {
            Table table = new TableClient(context).table();
            TableScan scan = TableScan.of(table)
                    .where(Filter.compare(
                            table.schema().columns().get(0), Filter.Operator.AT_LEAST, nextId.get() - ROWS));
            assertThat(scan.rows(context.stores()).toList()).hasSize(ROWS);
        });
        steps.put("a collection", () -> {
            long version = context.client().clock().join().version();
            assertThat(Patience.until(
                            Patience.LONG, () -> context.client().clock().join().horizon() >= version))
                    .isTrue();
            collector.drain();
            assertThat(collector.hasCollected(Deployment.LOG)).isTrue();
        });
        return steps;
    }

    private static void create(TableName name, FedcatClient client, Path log, String files) {
        List<ColumnSpec> columns = Event.columns(0).stream()
                .map(column -> new ColumnSpec(column.name(), ColumnType.parse(column.type()), false))
                .toList();
        List<SourceSpec> sources =
                List.of(SourceSpec.log(Deployment.LOG, log.toString(), 1), SourceSpec.files("files", files));
        client.submit(Commit.of("growth", new CreateTable(name, columns, sources)))
                .join()
                .orThrow();
    }
}
