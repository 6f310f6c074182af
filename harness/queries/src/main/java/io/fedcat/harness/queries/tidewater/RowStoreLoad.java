package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.ingest.Ingester;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Inserts rows into the row store, and corrects rows by their keys. No row is corrected twice. */
final class RowStoreLoad {
    static final String CORRECTED = "corrected";
    static final String INSERT = "A batch of inserts";
    static final String CORRECT = "A batch of corrections";

    private static final int INSERTS_A_SECOND = 2;
    private static final int MAX_INSERTS_IN_A_BATCH = 50_000;

    private final Ledger ledger;
    private final Logbook logbook;
    private final Cuts cuts;
    private final Traffic traffic;
    private final AtomicLong begun = new AtomicLong();
    private final AtomicLong saved = new AtomicLong();

    private final RowPicker picker;

    /** @param stay how long rows stay in the row store at least */
    RowStoreLoad(Ledger ledger, Logbook logbook, Cuts cuts, Traffic traffic, Duration stay) {
        this.picker = new RowPicker(ledger, traffic, stay);
        this.ledger = ledger;
        this.logbook = logbook;
        this.cuts = cuts;
        this.traffic = traffic;
    }

    void start(Crew crew, WorkerContext context) {
        Ingester ingester = new Ingester(context.withName("inserts"), Deployment.ROWS);
        Corrector corrector = new Corrector(context.withName("corrections"), Deployment.ROWS);
        crew.pace(INSERT, traffic.inserts() > 0 ? INSERTS_A_SECOND : 0, (number, due) -> insert(ingester));
        crew.pace(CORRECT, traffic.corrections > 0 ? 1 : 0, (number, due) -> correct(corrector));
    }

    /** Every later query shows at least so many corrections. */
    long correctionsSaved() {
        return saved.get();
    }

    /** No earlier query shows more. */
    long correctionsBegun() {
        return begun.get();
    }

    private void insert(Ingester ingester) {
        long nowMs = ledger.timetable().nowMs();
        // The catalog is asked, since the last batch may have been saved although it failed.
        long from = Cuts.endsOf(cuts.fresh(), traffic).get(Timetable.INSERTS);
        long to = Math.min(from + MAX_INSERTS_IN_A_BATCH, ledger.timetable().countBefore(Timetable.INSERTS, nowMs));
        List<Event.Column> columns = Event.columns(traffic.extraColumns);
        List<Map<String, Object>> rows = LongStream.range(from, to)
                .mapToObj(position -> ledger.event(Timetable.INSERTS, position).byName(columns))
                .toList();
        long began = System.nanoTime();
        ingester.write(rows);
        logbook.note(INSERT, nowMs, Crew.since(began));
    }

    private void correct(Corrector corrector) {
        long nowMs = ledger.timetable().nowMs();
        List<Correction> batch = picker.next(arrived()).stream()
                .map(event -> Correction.update(Map.of("event_id", event.id()), Map.of("status", CORRECTED)))
                .toList();
        if (batch.isEmpty()) {
            return;
        }
        long began = System.nanoTime();
        begun.addAndGet(batch.size());
        int missed = corrector.apply(batch).size();
        begun.addAndGet(-missed);
        saved.addAndGet(batch.size() - missed);
        logbook.note(CORRECT, nowMs, Crew.since(began));
    }

    /** By lane of the timetable, how many events have reached the row store. */
    private long[] arrived() {
        long[] ends = new long[Timetable.LANES];
        if (traffic.route == Traffic.Route.files) {
            ends[Timetable.INSERTS] = Cuts.endsOf(cuts.newest(), traffic).get(Timetable.INSERTS);
            return ends;
        }
        return Arrays.copyOf(
                cuts.newest().source(Deployment.LOG).lanes().start().toArray(), ends.length);
    }
}
