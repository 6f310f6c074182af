package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.FaultyBucket.Fault;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails each request that each command makes of a bucket, in each way. The result must be right, or an error that claims no loss. */
class FailingBucketLongIT extends OnAFaultyBucket {
    private static final String ROWS = "SELECT id, seq FROM @ ORDER BY id";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sql --local --csv|" + ROWS,
                "verify @",
                "changes @ CURSOR --csv --next NEXT",
                "salvage @",
                "sql --local --csv|SELECT id, port FROM @_old ORDER BY id",
                "verify @_old"
            })
    void aReaderGivesItsUsualAnswer(String command) throws Exception {
        Orders orders = new Orders();
        if (command.contains("_old")) {
            orders.attachAnOwnersTable();
        }
        Run usual = orders.run(command);
        assertThat(usual.out() + usual.err()).doesNotContain("could not");
        for (Fault fault : Fault.values()) {
            int request = 0;
            boolean wasMet = true;
            while (wasMet) {
                bucket.fail(orders.name, ++request, fault);
                Run run = orders.run(command);
                wasMet = bucket.heal(orders.name);
                if (run.exitCode() != usual.exitCode() || !withoutVersion(run).equals(withoutVersion(usual))) {
                    requireNoClaimOfLoss(run, fault, request);
                }
            }
            assertThat(request).isGreaterThan(3);
        }
    }

    /** The log holds a replay of rows that have moved, and one new row. A command that fails is run again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "publisher --once @",
                "mover --once --from log --to files --leave 0s @",
                "folder --once @",
                "renderer --once @",
                "collector --once @",
                "sql --local|DELETE FROM @ WHERE id = 3"
            })
    void aWriterChangesOnlyWhatItShould(String command) {
        Stream.of(Fault.values()).parallel().forEach(fault -> {
            int request = 1;
            while (isMetBy(command, request, fault)) {
                request++;
            }
            assertThat(request).isGreaterThan(2);
        });
    }

    private static boolean isMetBy(String command, int request, Fault fault) {
        Orders orders = new Orders();
        orders.run("changes @ CURSOR --csv --advance").text();
        orders.append(1, 3, 4);
        if (!command.startsWith("publisher")) {
            orders.run("publisher --once @").text();
        }
        bucket.fail(orders.name, request, fault);
        Run run = orders.run(command);
        boolean wasMet = bucket.heal(orders.name);
        if (run.exitCode() != 0) {
            requireNoClaimOfLoss(run, fault, request);
            orders.run(command).text();
        }
        String when = "after %s at request %s".formatted(fault, request);
        assertThat(orders.lines("sql --local --csv|" + ROWS))
                .as(when)
                .isEqualTo(command.contains("DELETE") ? List.of("1,1", "4,1") : List.of("1,1", "3,1", "4,1"));
        assertThat(orders.lines("changes @ CURSOR --csv --advance --ignore-deletes"))
                .as(when)
                .containsExactly("4,1");
        return wasMet;
    }

    /** A keyed table whose rows 1 and 3 are in the bucket, with the deleted row 2. */
    private static final class Orders {
        final String name = "t" + UUID.randomUUID().toString().replace("-", "");

        Orders() {
            create("", "upsert: {order_by: [seq]}", "seq, type: long", """
        [{name: log, kind: log, location: "%s", lanes: 1}, {name: files, kind: files, location: "s3://lake/%s/files"}]""".formatted(dir.resolve(name), name));
            append(1, 2, 3);
            run("publisher --once @").text();
            run("mover --once --from log --to files --leave 0s @").text();
            run("sql --local|DELETE FROM @ WHERE id = 2").text();
        }

        /** Makes the table {@code @_old}. */
        void attachAnOwnersTable() throws IOException, SQLException {
            create("_old", "", "port, type: string", "[]");

            try (FileIO io = bucketAsItsOwner()) {
                String metadata = IcebergTables.partitionedByPort(
                        Files.createTempDirectory(dir, "owner"), "s3://lake/" + name + "/owner", io);
                run("table attach-iceberg @_old " + metadata).text();
            }
        }

        void append(int... ids) {
            Table table = client.cut(TableName.parse("shop." + name)).join().table();
            try (Stores stores = new Stores(StoreSettings.ofThisProcess())) {
                stores.join(table, table.source("log"), table.schema().id());
                stores.log(table, table.source("log"))
                        .append(
                                0,
                                IntStream.of(ids)
                                        .mapToObj(id -> "{\"id\":%s,\"seq\":1}"
                                                .formatted(id)
                                                .getBytes(UTF_8))
                                        .toList());
            }
        }

        /** Runs a command in which {@code @} stands for the table, and whose last argument may follow a bar. */
        Run run(String command) {
            String[] parts = command.replace("@", "shop." + name)
                    .replace("CURSOR", dir.resolve(name + ".cursor").toString())
                    .replace("NEXT", dir.resolve(name + ".next").toString())
                    .split("\\|", -1);
            return OnOneNode.run(parts[0], Stream.of(parts).skip(1).toArray());
        }

        List<String> lines(String command) {
            return run(command).text().lines().skip(1).toList();
        }

        private void create(String suffix, String more, String column, String sources) {
            try {
                run("table create -f "
                                + Files.writeString(dir.resolve(name + ".yaml"), """
        table: shop.%s%s
        columns: [{name: id, type: long, key: true}, {name: %s}]
        sources: %s
        %s
        """.formatted(
                                                name, suffix, column, sources, more)))
                        .text();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
