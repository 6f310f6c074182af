package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With the settings of docs/keyed-tables.md, the table equals PostgreSQL's. */
@Tag(LocalCluster.REAL_NODES)
abstract class DebeziumWorkload extends OnKafkaConnect {
    private static final int KEYS = 60;
    private static final String LONG_TEXT = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100))";
    private static final String PLACEHOLDER = "'__debezium_unavailable_value'";
    private static final String AS_JSON = "coalesce(replace(to_json(%s)::text, ' ', ''), 'null')";

    /** PostgreSQL stores its value apart from the row. */
    private record LongColumn(String name, String type, String sourceType, String value, String asText) {
        static LongColumn array(String name, String type, String sourceType, String element, int length) {
            return new LongColumn(
                    name,
                    "list<%s>".formatted(type),
                    sourceType + "[]",
                    "(SELECT array_agg((%s)::%s) FROM generate_series(1, %s))".formatted(element, sourceType, length),
                    AS_JSON);
        }
    }

    private static final List<LongColumn> LONG_COLUMNS = List.of(
            new LongColumn("note", "string", "text", LONG_TEXT, "%s"),
            new LongColumn("label", "string", "varchar", LONG_TEXT, "%s"),
            new LongColumn(
                    "scan", "binary", "bytea", LONG_TEXT + "::bytea", "replace(encode(%s, 'base64'), chr(10), '')"),
            new LongColumn(
                    "details",
                    "struct<note:string>",
                    "jsonb",
                    "jsonb_build_object('note', %s)".formatted(LONG_TEXT),
                    AS_JSON),
            new LongColumn("lines", "string", "json", "json_build_array(%s)".formatted(LONG_TEXT), AS_JSON),
            LongColumn.array("marks", "int", "smallint", "random() * 30000", 1500),
            LongColumn.array("counts", "int", "int", "random() * 2e9", 200),
            LongColumn.array("codes", "long", "bigint", "random() * 9e18", 100),
            LongColumn.array("weights", "double", "float8", "floor(random() * 1e6) + 0.5", 100),
            LongColumn.array("flags", "boolean", "boolean", "random() < 0.5", 1000),
            LongColumn.array("tags", "string", "text", "md5(random()::text)", 30),
            LongColumn.array("parcels", "uuid", "uuid", "md5(random()::text)", 50));

    private static final String NEW_ROW = "'placed', 1.25, " + ofEach(LongColumn::value);
    private static final String AS_TEXT = "id, coalesce(status, 'null'), total::numeric(12,2), "
            + ofEach(column -> column.asText.formatted(column.name));

    private static final List<String> STATEMENTS = List.of(
            "DELETE FROM orders WHERE id = %1$s",
            "INSERT INTO orders SELECT %1$s, %3$s WHERE %1$s NOT IN (SELECT id FROM orders)",
            "DELETE FROM orders WHERE id = %1$s; INSERT INTO orders SELECT %1$s, %3$s",
            "UPDATE orders SET id = %2$s WHERE id = %1$s AND %2$s NOT IN (SELECT id FROM orders)",
            "UPDATE orders SET id = id + 1 WHERE id > %1$s + %2$s",
            "UPDATE orders SET status = 'step %2$s', total = total - 0.75 WHERE id BETWEEN %1$s AND %1$s + 2",
            "UPDATE orders SET status = NULL, marks = NULL WHERE id = %1$s");

    private final Random random = new Random(1);

    abstract ProcessBuilder connector(PostgresServer postgres, String settings) throws IOException;

    @Test
    void theTableEqualsPostgresqlsAfterEachKindOfChangeAndKill() throws Exception {
        createOrders();
        LONG_COLUMNS.stream()
                .map(column -> column.name + " " + column.type)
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
                    "CREATE TABLE orders (id bigint PRIMARY KEY DEFERRABLE, status text DEFAULT 'new', total numeric(12,2), %s)"
                            .formatted(ofEach(column -> column.name + " " + column.sourceType)));
            fill(db);
            // The snapshot's null proves its defaults.
            execute(db, "UPDATE orders SET status = CASE WHEN id < 30 THEN 'new' END WHERE id % 10 = 3");
            ProcessBuilder connect = connector(postgres, settings);
            Process debezium = start(connect);
            FedcatProcess pool = startPool();
            try {
                awaitEqual(db, stores);
                run("table upsert shop.orders --nulls kept").text();
                run("sql", "UPDATE shop.orders SET status = status WHERE id % 2 = 0")
                        .text();
                change(db);
                await().atMost(PATIENCE).until(OnKafkaConnect::hasSavedOffsets);
                change(db);
                insertBehindADelete(db, other);
                execute(
                        db,
                        "INSERT INTO orders SELECT -2, %s; UPDATE orders SET status = %s WHERE id = -1"
                                .formatted(NEW_ROW.replace("'placed'", PLACEHOLDER), PLACEHOLDER));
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

    private static String ofEach(Function<LongColumn, String> text) {
        return LONG_COLUMNS.stream().map(text).collect(Collectors.joining(", "));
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
