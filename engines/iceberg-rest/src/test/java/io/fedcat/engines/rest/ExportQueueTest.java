package io.fedcat.engines.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ExportQueueTest {
    private final AtomicLong now = new AtomicLong();

    /** The exports that have been started. Each runs when the test says so. */
    private final Queue<Runnable> started = new ArrayDeque<>();

    @Test
    void requestsThatArriveDuringAnExportShareTheNextAndNeverGetAnOlderVersion() {
        ExportQueue<Long> queue =
                new ExportQueue<>((table, lag) -> completedFuture(table.changedAt()), started::add, now::get);
        CompletableFuture<Long> first = queue.request(at(5), () -> 3, this::noCut);
        CompletableFuture<Long> older = queue.request(at(4), () -> 3, this::noCut);
        CompletableFuture<Long> newest = queue.request(at(7), () -> 3, this::noCut);
        CompletableFuture<Long> newer = queue.request(at(6), () -> 3, this::noCut);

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
    void itIsStuckOnlyWhileAnExportDoesNotEnd() {
        ExportQueue<Long> queue =
                new ExportQueue<>((table, lag) -> completedFuture(table.changedAt()), started::add, now::get);
        Duration minute = Duration.ofMinutes(1);
        now.addAndGet(2 * minute.toNanos());
        queue.request(at(5), () -> 3, this::noCut);
        assertThat(queue.isStuckFor(minute)).isFalse();

        now.addAndGet(2 * minute.toNanos());
        assertThat(queue.isStuckFor(minute)).isTrue();

        started.remove().run();
        assertThat(queue.isStuckFor(minute)).isFalse();
    }

    @Test
    void anExportThatAdvancesIsNotStuck() {
        AtomicLong steps = new AtomicLong();
        ExportQueue<Long> queue = new ExportQueue<>(
                new ExportQueue.Exporter<>() {
                    @Override
                    public CompletableFuture<Long> export(Table table, OptionalLong oldestHeld) {
                        return completedFuture(table.changedAt());
                    }

                    @Override
                    public long steps() {
                        return steps.get();
                    }
                },
                started::add,
                now::get);
        Duration minute = Duration.ofMinutes(1);
        var unused = queue.request(at(5), () -> 3, this::noCut);

        now.addAndGet(2 * minute.toNanos());
        steps.incrementAndGet();
        assertThat(queue.isStuckFor(minute)).isFalse();
        now.addAndGet(2 * minute.toNanos());
        assertThat(queue.isStuckFor(minute)).isTrue();
    }

    @Test
    void noRequestGetsAnExportThatBeganBeforeIt() {
        ExportQueue<Long> queue =
                new ExportQueue<>((table, lag) -> completedFuture(table.changedAt()), started::add, now::get);
        queue.request(at(5), () -> 3, this::noCut);
        started.remove().run();

        assertThat(queue.request(at(5), () -> 3, this::noCut)).isNotDone();
        assertThat(started).hasSize(1);
    }

    @Test
    void callersWhoWaitedLongGetALaterCutOrElseTheirOwn() {
        assertThat(afterASlowExport(() -> completedFuture(at(9)))).isCompletedWithValue(9L);
        assertThat(afterASlowExport(this::noCut)).isCompletedWithValue(6L);
    }

    private CompletableFuture<Table> noCut() {
        return CompletableFuture.failedFuture(new IllegalStateException("no majority"));
    }

    private CompletableFuture<Long> afterASlowExport(Supplier<CompletableFuture<Table>> cutAgain) {
        ExportQueue<Long> queue =
                new ExportQueue<>((table, lag) -> completedFuture(table.changedAt()), started::add, now::get);
        queue.request(at(5), () -> 3, this::noCut);
        CompletableFuture<Long> waiting = queue.request(at(6), () -> 3, cutAgain);
        now.addAndGet(Duration.ofSeconds(5).toNanos());
        while (!started.isEmpty()) {
            started.remove().run();
        }
        return waiting;
    }

    @Test
    void aTableStaysBusyWhileAllItsCallersWait() {
        ExportQueue<Boolean> queue =
                new ExportQueue<>((table, lag) -> completedFuture(lag.isPresent()), started::add, now::get);
        for (int request = 0; request <= ExportQueue.BUSY_AFTER; request++) {
            queue.request(at(5), () -> 3, this::noCut);
        }
        now.addAndGet(Duration.ofSeconds(5).toNanos());
        while (!started.isEmpty()) {
            started.remove().run();
        }
        CompletableFuture<Boolean> asBusy = queue.request(at(6), () -> 3, this::noCut);
        started.remove().run();

        assertThat(asBusy).isCompletedWithValue(true);
    }

    @Test
    void aFailedExportIsTriedAgain() {
        AtomicBoolean down = new AtomicBoolean(true);
        ExportQueue<Long> queue = new ExportQueue<>(
                (table, lag) -> {
                    if (down.getAndSet(false)) {
                        throw new IllegalStateException("the store is down");
                    }
                    return completedFuture(table.changedAt());
                },
                Runnable::run,
                now::get);

        assertThat(queue.request(at(5), () -> 3, this::noCut)).isCompletedExceptionally();
        assertThat(queue.request(at(5), () -> 3, this::noCut)).isCompletedWithValue(5L);
    }

    @Test
    void aBusyTableSharesAnExportOnlyWithCutsThatAreNoNewer() {
        List<OptionalLong> lags = new ArrayList<>();
        ExportQueue<Long> queue = new ExportQueue<>(
                (table, lag) -> {
                    lags.add(lag);
                    return completedFuture(table.changedAt());
                },
                Runnable::run,
                now::get);
        for (int i = 0; i < 1000; i++) {
            assertThat(queue.request(at(5), () -> 3, this::noCut)).isCompletedWithValue(5L);
        }
        assertThat(lags).hasSize(ExportQueue.BUSY_AFTER).containsOnly(OptionalLong.empty());

        assertThat(queue.request(at(6), () -> 3, this::noCut)).isCompletedWithValue(6L);
        assertThat(lags).last().isEqualTo(OptionalLong.of(3));

        now.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(queue.request(at(6), () -> 3, this::noCut)).isCompletedWithValue(6L);
        assertThat(lags).as("after a pause").last().isEqualTo(OptionalLong.empty());
    }

    @Test
    void aFewExportsOverlapWhileTheirFilesAreOnTheirWay() {
        List<CompletableFuture<Long>> uploads = new ArrayList<>();
        ExportQueue<Long> queue = new ExportQueue<>(
                (table, lag) -> {
                    uploads.add(new CompletableFuture<>());
                    return uploads.get(uploads.size() - 1);
                },
                Runnable::run,
                now::get);
        List<CompletableFuture<Long>> replies = new ArrayList<>();
        for (long version = 1; version <= 20; version++) {
            replies.add(queue.request(at(version), () -> 3, this::noCut));
        }
        assertThat(uploads).hasSize(ExportQueue.MAX_UNFINISHED);

        uploads.get(1).complete(2L);
        assertThat(replies).filteredOn(CompletableFuture::isDone).containsExactly(replies.get(1));
        assertThat(uploads).hasSize(ExportQueue.MAX_UNFINISHED + 1);
    }

    private static Table at(long version) {
        return new Table(TableName.parse("a.b"), 1, version, new Schema(1, List.of()), List.of());
    }
}
