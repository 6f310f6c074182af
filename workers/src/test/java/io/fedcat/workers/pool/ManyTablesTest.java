package io.fedcat.workers.pool;

import static java.util.concurrent.TimeUnit.SECONDS;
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
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pool that matches over 10,000 tables, and whose first listing is so slow that it rests for a minute. */
class ManyTablesTest {
    private static final int LISTING_S = 6;
    private static final Duration LESS_THAN_THE_REST = Duration.ofSeconds(45);

    private final MemoryNode catalog = new MemoryNode(MemoryCatalog.empty(Duration.ofMinutes(10)));
    private final SlowToList node = new SlowToList(catalog, new AtomicInteger());
    private final URI url = InProcessTransport.listen(node);
    private final FedcatClient client = FedcatClient.connect(ClientOptions.of(List.of(url)));

    @BeforeEach
    void createTablesThatNeedNoWorkers() {
        for (int i = 0; i < 10; i++) {
            create("idle" + i, 1000, table -> List.of());
        }
    }

    @AfterEach
    void close() {
        client.close();
        InProcessTransport.stopListening(url);
        catalog.close();
    }

    @Test
    void itEndsItsRestWhenAnotherPoolLosesItsClaims(@TempDir Path dir) {
        create("shop", 2, table -> filesIn(dir, table));
        AcquireClaim anothers = new AcquireClaim(
                new TableName("shop", "t0"), "files", ClaimKind.POOL, LaneSet.NONE, "other", 600_000, false);
        long token = client.submit(anothers).join().orThrow().claim().token();

        try (WorkerPool pool = pool()) {
            awaitHeld(pool, 1);
            Duration severalLooks = Duration.ofSeconds(3);
            await().during(severalLooks).until(() -> node.listings.get() == 1);

            client.submit(new ReleaseClaim(token)).join().orThrow();

            awaitHeld(pool, 2);
        }
    }

    @Test
    void itDoesNotListThemAllAgainForEachFewThatItClaims(@TempDir Path dir) {
        create("shop", 300, table -> filesIn(dir, table));

        try (WorkerPool pool = pool()) {
            awaitHeld(pool, 300);

            assertThat(node.listings).hasValue(1);
        }
    }

    @Test
    void itTakesANewTableDuringItsRestWithoutAnotherListing(@TempDir Path dir) {
        create("shop", 1, table -> filesIn(dir, table));
        try (WorkerPool pool = pool()) {
            awaitHeld(pool, 1);

            TableList.Entry first =
                    client.tables("shop", null, 1).join().tables().get(0);
            client.submit(Commit.of("test", new DropTable(first.name(), first.schemaId())))
                    .join()
                    .orThrow();
            create("shop", 3, table -> filesIn(dir.resolve("again"), table));
            awaitHeld(pool, 3);
            assertThat(node.listings).hasValue(1);
        }
    }

    private WorkerPool pool() {
        return WorkerPool.start(client, StoreSettings.ofThisProcess(), PoolOptions.of("pool"));
    }

    private void awaitHeld(WorkerPool pool, int tables) {
        await().atMost(LESS_THAN_THE_REST)
                .untilAsserted(() -> assertThat(client.tables("shop", null, Limits.PAGE_SIZE)
                                .join()
                                .tables())
                        .filteredOn(table -> pool.name().equals(table.pool()))
                        .hasSize(tables));
    }

    private static List<SourceSpec> filesIn(Path dir, int table) {
        return List.of(SourceSpec.files("files", dir.resolve("t" + table).toString()));
    }

    private void create(String namespace, int tables, IntFunction<List<SourceSpec>> sources) {
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        Change[] changes = IntStream.range(0, tables)
                .mapToObj(i -> new CreateTable(new TableName(namespace, "t" + i), columns, sources.apply(i)))
                .toArray(Change[]::new);
        client.submit(Commit.of("test", changes)).join().orThrow();
    }

    private record SlowToList(InProcessNode real, AtomicInteger listings) implements ForwardingNode {
        @Override
        public CompletableFuture<Reply> http(String method, String uri, byte[] body) {
            boolean first = uri.startsWith("/v1/tables?limit=") && listings.incrementAndGet() == 1;
            return real.http(method, uri, body)
                    .thenApplyAsync(
                            reply -> reply,
                            CompletableFuture.delayedExecutor(first ? LISTING_S : 0, SECONDS, Runnable::run));
        }
    }
}
