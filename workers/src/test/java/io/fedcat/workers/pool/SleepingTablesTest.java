package io.fedcat.workers.pool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.transport.InProcessNode;
import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.client.transport.Reply;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SleepingTablesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<ColumnSpec> COLUMNS = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));

    private final MemoryNode catalog = new MemoryNode(MemoryCatalog.empty(Duration.ofMinutes(10)));
    private final Between node = new Between();
    private final URI url = InProcessTransport.listen(node);
    private final FedcatClient client = FedcatClient.connect(ClientOptions.of(List.of(url)));

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        client.close();
        InProcessTransport.stopListening(url);
        catalog.close();
    }

    @Test
    void idleTablesAreHealthyWithoutACutOrAThreadOfTheirOwn() {
        createIdle(1000);

        try (WorkerPool pool = pool()) {
            await().atMost(PATIENCE).until(() -> shares().equals(Map.of(pool.name(), 1000L)));
            await().atMost(PATIENCE)
                    .until(() -> client.health("idle", null, Limits.PAGE_SIZE).join().tables().stream()
                            .allMatch(table -> table.status() == TableHealth.Status.HEALTHY));
            int cuts = node.cuts.get();
            int looks = node.looks.get();

            await().atMost(PATIENCE).until(() -> node.looks.get() > looks + 10);

            // Of first sleeps that are spread over days, one may end so soon.
            assertThat(node.cuts.get() - cuts).isLessThan(20);
            assertThat(Thread.getAllStackTraces().keySet())
                    .filteredOn(thread -> thread.getName().equals("fedcat-worker"))
                    .hasSizeLessThan(20);
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void poolsThatStartTogetherDivideTheTablesAndOneTakesTheOthersOver() {
        createIdle(1000);

        try (WorkerPool first = pool()) {
            try (WorkerPool second = pool()) {
                await().atMost(PATIENCE)
                        .untilAsserted(() -> assertThat(shares())
                                .containsOnlyKeys(first.name(), second.name())
                                .allSatisfy((pool, tables) -> assertThat(tables).isGreaterThan(470)));
            }

            await().atMost(PATIENCE).until(() -> shares().equals(Map.of(first.name(), 1000L)));
        }
    }

    @Test
    void rowsReachTheFilesAlthoughThePoolHearsOfNoChange() {
        TableName name = new TableName("shop", "orders");
        MovePolicy policy = new MovePolicy("files", TimeSpan.ZERO, TimeSpan.parse("1s"));
        List<SourceSpec> sources =
                List.of(SourceSpec.log("log", dir.resolve("log").toString(), 1).moving(policy), files("files"));
        commit(new CreateTable(name, COLUMNS, sources));
        node.hidesChanges = true;

        try (WorkerPool unused = pool();
                Stores stores = new Stores()) {
            for (int id = 1; id <= 3; id++) {
                Table table = client.cut(name).join().table();
                long end = stores.log(table, table.source("log"))
                        .append(0, List.of("{\"id\": %s}".formatted(id).getBytes(UTF_8)));

                await().atMost(PATIENCE)
                        .until(() -> client.cut(name)
                                        .join()
                                        .table()
                                        .source("log")
                                        .lanes()
                                        .start()
                                        .get(0)
                                == end);
            }
        }
    }

    @Test
    void aTableWhoseCutFailsKeepsNoOtherFromBeingRead() {
        createIdle(2);
        TableList.Entry dropped = client.tables("idle", null, 1).join().tables().get(0);
        commit(new DropTable(dropped.name(), dropped.schemaId()));
        TableName sound = new TableName("idle", "t1");

        Map<TableName, CompletableFuture<Table>> cuts = Cuts.of(client, List.of(dropped.name(), sound));

        assertThat(cuts.get(sound)).succeedsWithin(PATIENCE).returns(sound, Table::name);
        assertThat(cuts.get(dropped.name())).failsWithin(PATIENCE);
    }

    private WorkerPool pool() {
        return WorkerPool.start(client, StoreSettings.ofThisProcess(), PoolOptions.of("pool"));
    }

    private Map<String, Long> shares() {
        return client.tables("idle", null, Limits.PAGE_SIZE).join().tables().stream()
                .collect(Collectors.groupingBy(table -> String.valueOf(table.pool()), Collectors.counting()));
    }

    private void createIdle(int tables) {
        commit(IntStream.range(0, tables)
                .mapToObj(i -> new CreateTable(new TableName("idle", "t" + i), COLUMNS, List.of(files("t" + i))))
                .toArray(Change[]::new));
    }

    private SourceSpec files(String directory) {
        return SourceSpec.files("files", dir.resolve(directory).toString());
    }

    private void commit(Change... changes) {
        client.submit(Commit.of("test", changes)).join().orThrow();
    }

    private final class Between implements ForwardingNode {
        final AtomicInteger cuts = new AtomicInteger();
        final AtomicInteger looks = new AtomicInteger();
        volatile boolean hidesChanges;

        @Override
        public InProcessNode real() {
            return catalog;
        }

        @Override
        public CompletableFuture<Reply> http(String method, String uri, byte[] body) {
            looks.addAndGet(uri.contains("changed_after=") ? 1 : 0);
            return catalog.http(
                    method, hidesChanges ? uri.replace("changed_after=", "changed_after=1000000") : uri, body);
        }

        @Override
        public CompletableFuture<Reply> cut(byte[] wanted) {
            cuts.incrementAndGet();
            return catalog.cut(wanted);
        }
    }
}
