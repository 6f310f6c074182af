package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.check.Replay;
import io.fedcat.harness.bench.check.TableRecord;
import io.fedcat.harness.bench.schedule.Dues;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the writers of one table. */
final class TableWriters {
    final Desk desk;
    final RowWriter rows;

    private final List<Runnable> onStop = new ArrayList<>(0);
    private @Nullable SchemaEditor editor;

    private TableWriters(Desk desk) {
        this.desk = desk;
        this.rows = new RowWriter(desk);
    }

    /** Creates the table and fills its row store. It must be called on the session's thread. */
    static CompletableFuture<TableWriters> create(
            TablePlan plan, Workshop workshop, Session session, CheckedClient client) {
        CreateTable definition = plan.definition(workshop.draws());
        return session.submit(Commit.of("bench", definition))
                .thenApply(outcome -> outcome.orThrow().version())
                // The table's id is the one thing that the record has to be told.
                .thenCompose(version -> session.cut(plan.name())
                        .thenApply(
                                answer -> new Replay(definition, answer.table().id(), version)))
                .thenCompose(replay -> {
                    TableRecord record =
                            new TableRecord(replay, workshop.checker().findings());
                    TableWriters writers = new TableWriters(new Desk(plan, workshop, session, client, record));
                    return writers.rows.fill().thenApply(unused -> writers);
                });
    }

    /** It must be called on the thread of the table's client. */
    static TableWriters wake(IdleTable idle, TablePlan plan, Workshop workshop) {
        Replay replay = new Replay(plan.definition(workshop.draws()), idle.id(), idle.createdAt());
        TableRecord record = new TableRecord(replay, workshop.checker().findings());
        TableWriters writers = new TableWriters(
                new Desk(plan, workshop, idle.client().session(), idle.client().checked(), record));
        writers.rows.resume(idle.token(), idle.filledAt());
        return writers;
    }

    SchemaEditor editor(boolean uniqueFields) {
        if (editor == null) {
            editor = new SchemaEditor(desk, uniqueFields);
        }
        return editor;
    }

    void start(Timeline timeline, boolean tireless) {
        desk.start(timeline);
        Group group = desk.plan.group();
        int movers = Math.min(group.movers().perTable(), group.partitions());
        if (!tireless && group.publishers().everyMs() > 0) {
            Publisher publisher = new Publisher(desk);
            publisher.awaitDue();
            onStop.add(publisher::stop);
        }
        if (movers == 0) {
            return;
        }
        Archive archive = new Archive(desk);
        archive.startCollecting();
        if (tireless) {
            desk.at(timeline.start(), () -> TirelessMover.startAll(desk, archive, movers));
            return;
        }
        SplittableRandom phases = desk.random("phases");
        for (int first = 0; first < movers; first++) {
            int[] lanes = IntStream.iterate(first, lane -> lane < group.partitions(), lane -> lane + movers)
                    .toArray();
            startMover(archive, TablePlan.LOG, lanes, phases);
        }
        startMover(archive, TablePlan.ROWS, new int[] {0}, phases);
    }

    void stop() {
        onStop.forEach(Runnable::run);
    }

    private void startMover(Archive archive, String source, int[] lanes, SplittableRandom phases) {
        Group.Movers settings = desk.plan.group().movers();
        long period = Timeline.seconds(settings.everyS());
        long start = desk.timeline().start();
        List<Mover.Turn> turns = Arrays.stream(lanes)
                .mapToObj(lane -> new Mover.Turn(
                        lane,
                        settings.aligned() ? new Dues(period, 0, start) : Dues.atRandomPhase(period, phases, start)))
                .filter(turn -> turn.dues().oldest() < desk.timeline().end())
                .toList();
        if (!turns.isEmpty()) {
            Mover mover = new Mover(desk, archive, rows, source, LaneSet.of(lanes), turns);
            mover.awaitDue();
            onStop.add(mover::stop);
        }
    }
}
