package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.LocalCluster;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.KeyedOrders;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(LocalCluster.REAL_NODES)
class SmallPoolLongIT extends OnOneNode {
    private static final TableName ORDERS = TableName.parse("shop.orders");
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int KEYS = 2_000_000;
    private static final int AT_ONCE = 100_000;

    @Test
    void aKeyedTableLeavesAPoolThatHasNoRoomForItsKeys() throws IOException {
        client.submit(Commit.of(
                        "ana",
                        KeyedOrders.creation(
                                ORDERS,
                                dir.resolve("log").toString(),
                                dir.resolve("files").toString())))
                .join()
                .orThrow();
        for (int from = 0; from < KEYS; from += AT_ONCE) {
            append(from, from + AT_ONCE);
        }
        run("publisher --once " + ORDERS).text();
        run("mover --once --from log --to files --leave 0s " + ORDERS).text();
        append(KEYS, KEYS + 1);

        try (FedcatProcess small = new FedcatProcess(cluster, "workers", "-Xmx96m", "-XX:ActiveProcessorCount=2")) {
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(small.output()).contains("keys to fit"));
            try (FedcatProcess ignored =
                    new FedcatProcess(cluster, "workers", "-Xmx768m", "-XX:ActiveProcessorCount=2")) {
                await().atMost(PATIENCE)
                        .until(() -> table().source("log").lanes().end().get(0) > KEYS);
            }
            assertThat(small.handle().isAlive()).isTrue();
        }
    }

    private static void append(int from, int to) {
        Random random = new Random(from);
        try (Stores stores = new Stores()) {
            stores.join(table(), table().source("log"), table().schema().id());
            stores.log(table(), table().source("log"))
                    .append(
                            0,
                            IntStream.range(from, to)
                                    .mapToObj(id ->
                                            ("{\"id\":" + id + ",\"seq\":" + random.nextLong() + "}").getBytes(UTF_8))
                                    .toList());
        }
    }

    private static Table table() {
        return client.cut(ORDERS).join().table();
    }
}
