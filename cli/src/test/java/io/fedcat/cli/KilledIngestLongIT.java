package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code fedcat ingest} gets SIGKILL as soon as its second batch begins to show in the store, and is run again. */
class KilledIngestLongIT extends OnOneNode {
    private static final int BATCH = 50_000;
    private static final int ROWS = 3 * BATCH;
    private static final int LANES = 16;

    @Test
    void intoKafka() throws IOException {
        try (KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"))) {
            kafka.start();
            killAndRepeat("t.kafka", "log", kafka.createTopic("events", LANES, Map.of("retention.ms", "-1")));
        }
    }

    @Test
    void intoALocalLog() throws IOException {
        killAndRepeat("t.local", "log", dir.resolve("log").toString());
    }

    @Test
    void intoARowStore() throws IOException {
        killAndRepeat("t.rows", "rows", dir.resolve("rows").toString());
    }

    private static void killAndRepeat(String name, String kind, String location) throws IOException {
        run("table create -f", Files.writeString(dir.resolve(name + ".yaml"), """
                table: %s
                columns: [{name: id, type: long}]
                sources: [{name: store, kind: %s, lanes: %s, location: "%s"}]
                """.formatted(
                                name, kind, LANES, location)))
                .text();
        // Each value comes twice, so a resumption that goes by which values exist loses rows.
        Path input = Files.writeString(
                dir.resolve(name + ".csv"),
                IntStream.range(0, ROWS).mapToObj(row -> row / 2 + "\n").collect(joining("", "id\n", "")));
        String ingest =
                "ingest %s %s --claim-ttl 1s --checkpoints %s".formatted(name, input, dir.resolve("checkpoints"));

        try (Stores stores = new Stores()) {
            try (FedcatProcess victim = new FedcatProcess(cluster, ingest)) {
                await().atMost(Duration.ofMinutes(2))
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> positions(stores, table(name)) > BATCH);
            }
            run(ingest).text();

            long[] ids = TableScan.of(table(name)).rows(stores).toList().stream()
                    .mapToLong(row -> Long.parseLong(String.valueOf(row.get(0))))
                    .sorted()
                    .toArray();
            assertThat(ids)
                    .isEqualTo(LongStream.range(0, ROWS).map(row -> row / 2).toArray());
        }
    }

    private static long positions(Stores stores, Table table) {
        Source source = table.source("store");
        return LongStream.of((source.kind() == SourceKind.LOG
                                ? stores.log(table, source).ends(LANES)
                                : source.lanes().end())
                        .toArray())
                .sum();
    }

    private static Table table(String name) {
        return client.cut(TableName.parse(name)).join().table();
    }
}
