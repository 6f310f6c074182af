package io.fedcat.workers.turn;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.transport.InProcessNode;
import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoteTest {
    private static final TableName TABLE = TableName.parse("shop.orders");

    private final MemoryCatalog catalog = MemoryCatalog.empty(Duration.ofMinutes(10));

    private interface Case {
        void run(Note none, Late node) throws InterruptedException;
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 400, 900})
    void aRunThatBeganBeforeAnotherSucceededIsRefusedHoweverLateItsFirstCommit(long lateMs, @TempDir Path dir)
            throws InterruptedException {
        withATable(dir, (none, node) -> {
            Note first = none.begin("first", new RunAge(none.context(), System.nanoTime()));
            RunAge second = new RunAge(none.context(), System.nanoTime());
            Thread.sleep(300);
            first.finish();

            node.nextDelayMs().set(lateMs);
            assertThatThrownBy(() -> none.begin("second", second))
                    .hasMessageContaining("another has succeeded since this one began");
        });
    }

    @Test
    void aRunThatBeganAfterAnotherSucceededGoesOnThoughTheCatalogsClockHasStoodStill(@TempDir Path dir)
            throws InterruptedException {
        withATable(dir, (none, node) -> {
            catalog.pass(Duration.ofMinutes(1));
            none.begin("first", new RunAge(none.context(), System.nanoTime())).finish();
            RunAge second = new RunAge(none.context(), System.nanoTime());
            catalog.pass(Duration.ofSeconds(-1));
            Thread.sleep(1000);

            assertThat(none.begin("second", second).tag()).isPositive();
        });
    }

    private void withATable(Path dir, Case test) throws InterruptedException {
        Late node = new Late(new MemoryNode(catalog), new AtomicLong());
        try (FedcatClient client =
                        FedcatClient.connect(InProcessTransport.listen(node).toString());
                Stores stores = new Stores(StoreSettings.NONE)) {
            WorkerContext context = WorkerContext.of(client, stores, TABLE, "ingest");
            new TableClient(context)
                    .save(List.of(new CreateTable(
                            TABLE,
                            List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                            List.of(SourceSpec.log("log", dir.toString(), 1)))));
            Note none = Note.in(client.progress(TABLE).join(), "input", context);
            test.run(none, node);
        }
    }

    private record Late(MemoryNode node, AtomicLong nextDelayMs) implements InProcessNode {
        @Override
        public CompletableFuture<Reply> submit(byte[] submission) {
            return CompletableFuture.completedFuture(submission)
                    .thenComposeAsync(
                            node::submit, CompletableFuture.delayedExecutor(nextDelayMs.getAndSet(0), MILLISECONDS));
        }

        @Override
        public CatalogTag tag() {
            return node.tag();
        }

        @Override
        public Tasks newTasks() {
            return node.newTasks();
        }

        @Override
        public CompletableFuture<Reply> cut(byte[] wanted) {
            return node.cut(wanted);
        }

        @Override
        public CompletableFuture<Reply> http(String method, String uri, byte[] body) {
            return node.http(method, uri, body);
        }
    }
}
