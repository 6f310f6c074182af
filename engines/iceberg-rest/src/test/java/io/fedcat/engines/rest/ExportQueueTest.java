package io.fedcat.engines.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ExportQueueTest {
    /** The exports that have been started. Each runs when the test says so. */
    private final Queue<Runnable> started = new ArrayDeque<>();

    @Test
    void requestsThatArriveDuringAnExportShareTheNextAndNeverGetAnOlderVersion() {
        ExportQueue<Long> queue = new ExportQueue<>(Table::changedAt, started::add);
        CompletableFuture<Long> first = queue.request(at(5));
        CompletableFuture<Long> older = queue.request(at(4));
        CompletableFuture<Long> newest = queue.request(at(7));
        CompletableFuture<Long> newer = queue.request(at(6));

        started.remove().run();
        assertThat(first).isCompletedWithValue(5L);
        assertThat(newer).isNotDone();

        started.remove().run();
        assertThat(newer).isCompletedWithValue(7L);
        assertThat(newest).isCompletedWithValue(7L);
        assertThat(older).isCompletedWithValue(7L);
        assertThat(started).isEmpty();
    }

    @Test
    void noRequestGetsAnExportThatBeganBeforeIt() {
        ExportQueue<Long> queue = new ExportQueue<>(Table::changedAt, started::add);
        queue.request(at(5));
        started.remove().run();

        assertThat(queue.request(at(5))).isNotDone();
        assertThat(started).hasSize(1);
    }

    @Test
    void aFailedExportIsTriedAgain() {
        AtomicBoolean down = new AtomicBoolean(true);
        ExportQueue<Long> queue = new ExportQueue<>(
                table -> {
                    if (down.getAndSet(false)) {
                        throw new IllegalStateException("the store is down");
                    }
                    return table.changedAt();
                },
                Runnable::run);

        assertThat(queue.request(at(5))).isCompletedExceptionally();
        assertThat(queue.request(at(5))).isCompletedWithValue(5L);
    }

    private static Table at(long version) {
        return new Table(TableName.parse("a.b"), 1, version, new Schema(1, List.of()), List.of());
    }
}
