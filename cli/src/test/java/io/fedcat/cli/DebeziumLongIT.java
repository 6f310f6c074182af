package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.stores.Stores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With the settings of docs/keyed-tables.md, the table equals PostgreSQL's. */
@Tag(LocalCluster.REAL_NODES)
class DebeziumLongIT extends OnKafkaConnect {
    private static final int KEYS = 60;
    private static final String LONG_TEXT = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100))";
    private static final String NEW_ROW = ("'placed', 1.25, %1$s, %1$s::bytea, jsonb_build_object('note', %1$s),"
                    + " (SELECT array_agg((random() * 30000)::smallint) FROM generate_series(1, 1500))")
            .formatted(LONG_TEXT);
    private static final String AS_TEXT =
            "id, coalesce(status, 'null'), total::numeric(12,2), note, replace(encode(scan, 'base64'), chr(10), ''),"
                    + " replace(details::text, ' ', ''), coalesce(to_json(marks)::text, 'null')";

    private static final List<String> STATEMENTS = List.of(
            "DELETE FROM orders WHERE id = %1$s",
            "INSERT INTO orders SELECT %1$s, %3$s WHERE %1$s NOT IN (SELECT id FROM orders)",
            "DELETE FROM orders WHERE id = %1$s; INSERT INTO orders SELECT %1$s, %3$s",
            "UPDATE orders SET id = %2$s WHERE id = %1$s AND %2$s NOT IN (SELECT id FROM orders)",
            "UPDATE orders SET id = id + 1 WHERE id > %1$s + %2$s",
            "UPDATE orders SET status = 'step %2$s', total = total - 0.75 WHERE id BETWEEN %1$s AND %1$s + 2",
            "UPDATE orders SET status = NULL, marks = NULL WHERE id = %1$s");

    private final Random random = new Random(1);

    @Test
    void theTableEqualsPostgresqlsAfterEachKindOfChangeAndKill() throws Exception {
        createOrders();
        Stream.of("note string", "scan binary", "details struct<note:string>", "marks list<int>")
                .forEach(
                        column -> run("schema add-column shop.orders " + column).text());
        String settings = Files.readString(Path.of("..", "docs", "keyed-tables.md"))
                .replaceFirst("(?s).*?```properties\n(.*?)```.*", "$1");
        try (PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
                Stores stores = new Stores();
                Connection db = startForDebezium(postgres);
                Connection other = connectTo(postgres);
                Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
            execute(
                    db,
                    "CREATE TABLE orders (id bigint PRIMARY KEY DEFERRABLE, status text DEFAULT 'new', total numeric(12,2), note text, scan bytea, details jsonb, marks smallint[]);"
                            + " ALTER TABLE orders REPLICA IDENTITY FULL");
            fill(db);
            ProcessBuilder connect = connect(postgres, settings);
            Process debezium = start(connect);
            FedcatProcess pool = startPool();
            try {
                awaitEqual(db, stores);
                change(db);
                await().atMost(PATIENCE).until(OnKafkaConnect::hasSavedOffsets);
                change(db);
                insertBehindADelete(db, other);
                awaitEqual(db, stores);

                Exits.kill(debezium);
                debezium = start(connect);
                execute(db, "ALTER TABLE orders ALTER total TYPE numeric(14,4)");
                change(db);
                awaitEqual(db, stores);

                pool.close();
                change(db);
                execute(db, "TRUNCATE orders");
                change(db);
                Exits.kill(debezium);
                admin.createPartitions(Map.of("shop.public.orders", NewPartitions.increaseTo(5)))
                        .all()
                        .get();
                debezium = start(connect);
                pool = startPool();
                change(db);
                awaitEqual(db, stores);

                // Without its offsets it takes a second snapshot.
                Exits.kill(debezium);
                Files.delete(offsets());
                execute(db, "UPDATE orders SET total = total + 1");
                debezium = start(connect);
                awaitEqual(db, stores);
                change(db);
                awaitEqual(db, stores);
            } finally {
                Exits.kill(debezium);
                pool.close();
            }
        }
        run("verify shop.orders").text();
    }

    private static void fill(Connection db) throws SQLException {
        execute(db, "INSERT INTO orders SELECT i, %s FROM generate_series(-1, %s) i".formatted(NEW_ROW, KEYS));
    }

    private void change(Connection db) throws SQLException {
        for (int transaction = 0; transaction < 15; transaction++) {
            execute(
                    db,
                    Stream.generate(() -> STATEMENTS
                                    .get(random.nextInt(STATEMENTS.size()))
                                    .formatted(random.nextInt(KEYS), random.nextInt(KEYS), NEW_ROW))
                            .limit(5)
                            .collect(Collectors.joining(
                                    "; ", "BEGIN; ", random.nextInt(5) == 0 ? "; ROLLBACK" : "; COMMIT")));
        }
    }

    /** PostgreSQL logs the insert first, and commits it last. */
    private static void insertBehindADelete(Connection db, Connection other) throws Exception {
        execute(db, "BEGIN; UPDATE orders SET status = 'closed' WHERE id = -1");
        FutureTask<Boolean> insert = new FutureTask<>(() -> {
            execute(other, "INSERT INTO orders SELECT -1, " + NEW_ROW);
            return true;
        });
        new Thread(insert).start();
        await().atMost(PATIENCE)
                .until(() -> rowsOf(
                                db, "(SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted)")
                        .containsValue("1"));
        execute(db, "DELETE FROM orders WHERE id = -1; COMMIT");
        insert.get();
    }

    private static void awaitEqual(Connection db, Stores stores) throws SQLException {
        Map<String, String> expected = rowsOf(db, AS_TEXT);
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> assertThat(differingKeys(rowsOf(stores, "shop.orders"), expected))
                        .isEmpty());
    }
}
