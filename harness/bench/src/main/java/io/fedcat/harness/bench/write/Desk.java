package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.check.SimulatedStores;
import io.fedcat.harness.bench.check.TableRecord;
import io.fedcat.harness.bench.measure.Pulse;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Dues;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.change.Change;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.Table;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One table's writers' way to the catalog. All that passes is timed and recorded, and answers come on their thread. */
final class Desk {
    /** Keeps a retry that cannot succeed yet from spinning. */
    static final long RETRY_PAUSE = Timeline.millis(10);

    /** What writers that race each other, or lose their claims, can rightly be told. */
    private static final Set<ErrorCode> FAIR_REFUSALS = EnumSet.of(
            ErrorCode.NOTICE_NEEDED,
            ErrorCode.CLAIM_ENDED,
            ErrorCode.SCHEMA_CHANGED,
            ErrorCode.RANGE_CORRECTED,
            ErrorCode.ROW_SEALED,
            ErrorCode.ROW_LEFT,
            ErrorCode.TOO_MANY_MANIFESTS,
            ErrorCode.TOO_LARGE);

    final TablePlan plan;
    final Workshop workshop;
    final Session session;
    final TableRecord record;
    final SimulatedStores stores;
    final Set<CommitTimer> runningTimers = new HashSet<>(2);

    private final AtomicInteger requestsUnderWay = new AtomicInteger();
    private final CheckedClient client;
    private final Agenda agenda = Agenda.ofThisThread();
    private Timeline timeline = new Timeline(0, -Timeline.NEVER, Timeline.NEVER);

    /** It must be made on the session's thread. */
    Desk(TablePlan plan, Workshop workshop, Session session, CheckedClient client, TableRecord record) {
        this.plan = plan;
        this.workshop = workshop;
        this.session = session;
        this.client = client;
        this.record = record;
        this.stores = new SimulatedStores(record.table());
    }

    /** Until the run starts, all happens long before its warm-up. */
    void start(Timeline runTimeline) {
        timeline = runTimeline;
    }

    Timeline timeline() {
        return timeline;
    }

    SplittableRandom random(String purpose) {
        return workshop.draws().of(purpose, plan.number());
    }

    /** Runs a step at a time, unless the run is over by then. */
    void at(long time, Runnable step) {
        if (time < timeline.end()) {
            Runnable unlessOver = () -> {
                if (!timeline.isOver()) {
                    step.run();
                }
            };
            agenda.after(time - timeline.now(), () -> execute(unlessOver));
        }
    }

    void after(long delay, Runnable step) {
        at(timeline.now() + delay, step);
    }

    void execute(Runnable step) {
        workshop.execute(session, step);
    }

    /** Gets a cut, however many tries that takes. */
    void read(Consumer<Table> then) {
        tryRead().whenComplete((table, failure) -> {
            if (failure == null) {
                execute(() -> then.accept(table));
            } else {
                after(RETRY_PAUSE, () -> read(then));
            }
        });
    }

    CompletableFuture<Table> tryRead() {
        return new WritingClients.Client(session, client).read(plan, workshop.checker());
    }

    /** A timer for commits that the workload asks for. */
    CommitTimer timer(String kind) {
        return new CommitTimer(this, Series.Measure.COMMIT, kind);
    }

    /** A timer for the other writes that the design needs. */
    CommitTimer backgroundTimer(String kind) {
        return new CommitTimer(this, Series.Measure.BACKGROUND, kind);
    }

    /** How many commits and requests for claims may still get an outcome. Any thread may ask. */
    int requestsUnderWay() {
        return requestsUnderWay.get();
    }

    /** Counts the waits of the commits that the run ended without. */
    void abandonCommits() {
        List.copyOf(runningTimers).forEach(CommitTimer::abandon);
    }

    void claim(AcquireClaim request, Consumer<Claim> then) {
        send(
                backgroundTimer("claim"),
                request,
                outcome -> then.accept(outcome.orThrow().claim()));
    }

    /**
     * Sends one change as a commit. {@code then} gets why it was refused, or nothing if it was saved. It is not called if
     * the outcome can never be known, so that writer stops, and the report says so.
     */
    void commit(CommitTimer timer, Change change, Consumer<Optional<ErrorCode>> then) {
        long ticket = record.sending();
        send(timer, Commit.of("bench", change), outcome -> {
            if (outcome instanceof Outcome.Refused<?> refused) {
                record.refused(ticket);
                if (!FAIR_REFUSALS.contains(refused.code())) {
                    wrong("a sound %s was refused: %s".formatted(timer.kind(), refused.message()));
                }
                then.accept(Optional.of(refused.code()));
            } else {
                saved(ticket, change, outcome.orThrow().version());
                then.accept(Optional.empty());
            }
        });
    }

    void wrong(String what) {
        workshop.checker().findings().add(plan.name() + ": " + what);
    }

    void count(String event) {
        workshop.meter().count(Series.event(event), timeline.now());
    }

    /** Ends the work that was taken, and notes how long after each due time that is. */
    void finish(Dues dues, Series lag) {
        long now = timeline.now();
        dues.finish(due -> workshop.meter().record(lag, due, now - due));
    }

    /** Notes the lag, up to the end of the run, of all that fell due and was never finished. */
    void abandon(Dues dues, Series lag) {
        long end = timeline.end();
        dues.take(end - 1);
        dues.finish(due -> workshop.meter().record(lag, due, end - due));
    }

    private void saved(long ticket, Change change, long version) {
        workshop.checker().saved(plan.number(), version);
        Pulse watched = workshop.watch().commits().get(plan.number());
        if (watched != null) {
            watched.beat(timeline.now());
        }
        record.saved(ticket, change, version);
    }

    private <R extends Receipt> void send(CommitTimer timer, Request<R> request, Consumer<Outcome<R>> then) {
        timer.sent();
        requestsUnderWay.incrementAndGet();
        session.submit(request)
                .whenComplete((outcome, failure) -> execute(() -> {
                    if (failure != null) {
                        starved(timer, failure.toString());
                    } else if (outcome instanceof Outcome.Unknown<R> unknown) {
                        starved(timer, unknown.toString());
                    } else {
                        if (outcome instanceof Outcome.Refused<R> refused) {
                            timer.refused(refused.code());
                        } else {
                            timer.saved();
                        }
                        then.accept(outcome);
                    }
                    requestsUnderWay.decrementAndGet();
                }));
    }

    private void starved(CommitTimer timer, String why) {
        String trouble = "a %s of %s never got an outcome: %s".formatted(timer.kind(), plan.name(), why);
        if (timeline.start() == -Timeline.NEVER) {
            // The run has not started, and its preparation would wait for this write for ever.
            throw new IllegalStateException(trouble);
        }
        timer.abandon();
        workshop.troubles().accept(trouble);
    }
}
