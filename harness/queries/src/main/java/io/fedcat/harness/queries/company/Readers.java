package io.fedcat.harness.queries.company;

import io.fedcat.client.PinnedCut;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Fronts;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.ServedSnapshot;
import io.fedcat.harness.queries.rig.Sql;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reads tables through SQL and the front. Each answer must have exactly the events of its version, and be no older than an earlier cut. */
final class Readers implements AutoCloseable {
    private static final Duration PIN = Duration.ofSeconds(2);

    private final Premises premises;
    private final Logbook logbook;
    private final Supplier<Duration> patience;
    private final Sql sql;
    private final Fronts front;

    Readers(Testbed testbed, Premises premises, Logbook logbook, Supplier<Duration> patience) throws IOException {
        this.premises = premises;
        this.logbook = logbook;
        this.patience = patience;
        this.sql = new Sql(List.of(premises.sqlUrl()), patience);
        this.front = new Fronts(testbed.eventLoop(), List.of(premises.frontPort.number()));
    }

    static LaneVector endsOf(Table table) {
        return table.source(Founding.LOG).lanes().end();
    }

    PinnedCut cut(Topic topic) {
        return premises.catalog.cut(topic.table).join();
    }

    /**
     * Sums up the events from a number on, and returns the {@link System#nanoTime} of the answer.
     *
     * @param earlier a cut from before this call
     */
    long query(Topic topic, long fromEvent, PinnedCut earlier) {
        String added = topic.addedColumn;
        String text = "%s FROM %s WHERE event_id >= %s%s"
                .formatted(
                        Topic.Sums.SELECT, topic.table, fromEvent, added == null ? "" : " AND " + added + " IS NULL");
        Sql.Answer<CompletableFuture<LaneVector>> answer = sql.ask(text, version -> endsAt(topic, version, earlier));
        judge(
                text,
                answer.version(),
                earlier,
                () -> List.of(topic.sums(fromEvent, answer.atVersion().join()).asRow()),
                answer.rows());
        return answer.atNanos();
    }

    /** Loads the table from the front, counts its manifests' rows, and returns the {@link System#nanoTime} of the reply. */
    long load(Topic topic, PinnedCut earlier) throws IOException {
        // Its own await() would throw a timeout as an undeclared checked exception.
        Buffer reply = front.get(ServedSnapshot.pathOf(topic.table))
                .timeout(patience.get().toMillis(), TimeUnit.MILLISECONDS)
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        long atNanos = System.nanoTime();
        ServedSnapshot snapshot = ServedSnapshot.in(reply);
        CompletableFuture<LaneVector> ends = endsAt(topic, snapshot.version(), earlier);
        judge(
                "loadTable of " + topic.table,
                snapshot.version(),
                earlier,
                () -> topic.sums(0, ends.join()).rows(),
                snapshot.rows(premises.bucket));
        return atNanos;
    }

    @Override
    public void close() {
        sql.close();
    }

    private void judge(String what, long version, PinnedCut earlier, Supplier<Object> expectation, Object found) {
        Optional<String> fault = version < earlier.table().changedAt()
                ? Optional.of("it is older than a cut that came before it, of version "
                        + earlier.table().changedAt())
                : Optional.of(expectation.get())
                        .filter(expected -> !expected.equals(found))
                        .map(expected -> "expected %s; found %s".formatted(expected, found));
        logbook.checked("%s, at version %s".formatted(what, version), fault);
    }

    /** A front names the version at which the table last changed, which may be below the horizon. A pin also costs the catalog a commit. */
    private CompletableFuture<LaneVector> endsAt(Topic topic, long version, PinnedCut earlier) {
        if (version <= earlier.version()) {
            return CompletableFuture.completedFuture(endsOf(earlier.table()));
        }
        return premises.catalog
                .cut(topic.table)
                .thenCompose(now -> now.table().changedAt() <= version
                        ? CompletableFuture.completedFuture(now)
                        : premises.catalog.cutAt(version, List.of(topic.table), "bench-queries", PIN))
                .thenApply(cut -> endsOf(cut.table()));
    }
}
