package io.fedcat.demo;

import static io.fedcat.demo.traffic.Shipments.FILES;
import static io.fedcat.demo.traffic.Shipments.LOG;
import static io.fedcat.demo.traffic.Shipments.ROWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.demo.stage.Role;
import io.fedcat.demo.stage.Stage;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Producer;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A plain UNION ALL beside a cut, on Kafka, PostgreSQL and Iceberg under the demo's producer and movers. The union gets
 * every favour: each store shows exactly the rows that belong in it at the moment when its scan begins.
 */
class UnionAllMeasurement {
    private static final int ROUNDS = 50;

    private final Stage stage = new Stage();
    private final Score cut = new Score("one cut");
    private final Score youngestFirst = new Score("UNION ALL: Kafka, PostgreSQL, Iceberg");
    private final Score oldestFirst = new Score("UNION ALL: Iceberg, PostgreSQL, Kafka");

    @AfterEach
    void stop() {
        stage.discard();
    }

    @Test
    void countDuplicatesAndGaps() {
        LocalCluster cluster = stage.startCluster();
        KafkaBroker kafka = new KafkaBroker(stage.dir().resolve("kafka"));
        PostgresServer postgres = new PostgresServer(stage.dir().resolve("postgres"));
        stage.startServers(StoreServers.of(kafka, postgres));
        cluster.awaitServing();
        FedcatClient client = cluster.connect();
        Stores stores = new Stores(StoreSettings.read(stage.storesFile().orElseThrow()));
        stage.onStop(client::close);
        stage.onStop(stores::close);
        String topic = kafka.createTopic("events", Shipments.PARTITIONS, Map.of()) + "?trim=true";
        client.submit(Commit.of("test", Shipments.create(topic, postgres.location() + "/postgres", stage.dir())))
                .join()
                .orThrow();

        Supplier<Table> now = () -> client.cut(Shipments.TABLE).join().table();
        List.of(Role.KEEPER, Role.LOG_TO_ROWS, Role.ROWS_TO_FILES)
                .forEach(role -> stage.startWorker(role.name(), role));
        Producer producer = new Producer(stores.log(now.get(), now.get().source(LOG)), new Ledger());
        stage.startChore("producer", Duration.ofMillis(250), producer::catchUp);
        stage.pause(Duration.ofSeconds(15));
        for (int round = 0; round < ROUNDS; round++) {
            queryThreeWays(now, stores);
        }

        List.of(youngestFirst, oldestFirst, cut).forEach(System.out::println);
        assertThat(cut.wrong).isZero();
    }

    private void queryThreeWays(Supplier<Table> now, Stores stores) {
        Table table = now.get();
        Result exact =
                new Result().plus(stores, table, LOG).plus(stores, table, ROWS).plus(stores, table, FILES);
        long published =
                Arrays.stream(table.source(LOG).lanes().end().toArray()).sum();
        cut.add(exact.doubled, published - exact.ids.cardinality());

        Map.of(youngestFirst, List.of(LOG, ROWS, FILES), oldestFirst, List.of(FILES, ROWS, LOG))
                .forEach((score, order) -> {
                    Result union = new Result();
                    order.forEach(source -> union.plus(stores, now.get(), source));
                    // Only rows that were there before the query began count as missing.
                    score.add(
                            union.doubled,
                            exact.ids.stream().filter(id -> !union.ids.get(id)).count());
                });
    }

    private static final class Result {
        private final BitSet ids = new BitSet();
        private long doubled;

        Result plus(Stores stores, Table table, String source) {
            Table alone = table.with(table.changedAt(), table.schema(), List.of(table.source(source)));
            try (RowReader rows = TableScan.of(alone).rows(stores)) {
                for (Row row = rows.next(); row != null; row = rows.next()) {
                    int id = Math.toIntExact((Long) requireNonNull(row.get(0)));
                    doubled += ids.get(id) ? 1 : 0;
                    ids.set(id);
                }
            }
            return this;
        }
    }

    private static final class Score {
        private final String name;
        private int wrong;
        private long doubled;
        private long missing;

        Score(String name) {
            this.name = name;
        }

        void add(long moreDoubled, long moreMissing) {
            wrong += moreDoubled != 0 || moreMissing != 0 ? 1 : 0;
            doubled += moreDoubled;
            missing += moreMissing;
        }

        @Override
        public String toString() {
            return "| %s | %d of %d | %,d | %,d |".formatted(name, wrong, ROUNDS, doubled, missing);
        }
    }
}
