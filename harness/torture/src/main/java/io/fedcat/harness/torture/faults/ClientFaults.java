package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rows.Hold;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Faults on the clients' side. They need no hold on the nodes, so they can be dealt to any cluster. */
record ClientFaults(Wire wire, Tables tables, List<WorkerProcess> workers) {
    List<Fault> all() {
        return List.of(
                new Fault("lost-replies", Fault.Reach.MINORITY, this::loseReplies),
                onWorker("kill-worker", (worker, episode) -> kill(worker, episode, "")),
                onWorker("freeze-worker", (worker, episode) -> freeze(worker, episode, "")),
                onWorker("kill-mover-after-copy", (worker, episode) -> kill(worker, episode, hold(worker))),
                onWorker("freeze-mover-after-copy", (worker, episode) -> freeze(worker, episode, hold(worker))),
                onWorker("recreate-under-frozen-mover", this::recreate));
    }

    List<Fault> ofEditors() {
        return List.of(
                onWorker(
                        "kill-before-edit",
                        (worker, episode) -> kill(worker, episode, holdEditor(worker, Hold.BEFORE_EDIT))),
                onWorker(
                        "freeze-before-edit",
                        (worker, episode) -> freeze(worker, episode, holdEditor(worker, Hold.BEFORE_EDIT))),
                onWorker(
                        "kill-after-edit",
                        (worker, episode) -> kill(worker, episode, holdEditor(worker, Hold.AFTER_EDIT))));
    }

    private static String holdEditor(WorkerProcess worker, Hold hold) {
        return worker.holdMover(hold) ? "" : ", which had nothing to edit";
    }

    private Fault onWorker(String kind, BiFunction<WorkerProcess, Episode, String> deal) {
        return new Fault(
                kind,
                Fault.Reach.MINORITY,
                episode -> Optional.of(Dice.any(workers, episode.random()))
                        .filter(episode::take)
                        .flatMap(worker -> Episode.Blow.of(deal.apply(worker, episode))));
    }

    private Optional<Episode.Blow> loseReplies(Episode episode) {
        wire.writes().loseReplies(true);
        episode.onHealing(() -> wire.writes().loseReplies(false));
        return Episode.Blow.of("half of them");
    }

    private String recreate(WorkerProcess worker, Episode episode) {
        // On thawing, this mover has rows of the old table in its hands, and finds the new table's row store.
        String staging = worker.holdMover(Hold.BEFORE_STAGING) ? ", before staging rows" : "";
        String frozen = freeze(worker, episode, staging + hold(worker));
        boolean saved = wire.cut("recreator", tables.real(), episode.random())
                .flatMap(cut -> wire.writes().submit("recreator", tables.recreation(cut.table()), episode.random()))
                .isPresent();
        return frozen + (saved ? "" : "; the table may have stayed");
    }

    private static String hold(WorkerProcess worker) {
        return worker.holdMover(Hold.AFTER_COPY) ? ", between a copy and its commit" : ", which had nothing to move";
    }

    private static String kill(WorkerProcess worker, Episode episode, String where) {
        worker.kill();
        episode.onHealing(worker::start);
        return worker + where;
    }

    private static String freeze(WorkerProcess worker, Episode episode, String where) {
        worker.freeze();
        episode.onHealing(worker::thaw);
        return worker + where;
    }
}
