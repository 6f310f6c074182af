package io.fedcat.demo.scene;

import io.fedcat.client.FedcatClient;
import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.stage.Message;
import io.fedcat.demo.stage.Stage;
import io.fedcat.demo.stage.WorkerProcess;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Change;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.Cut;
import io.fedcat.workers.event.Step;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What a scene can act on, and tell through. */
public record World(Stage stage, LocalCluster cluster, FedcatClient client, Ledger ledger, Screen screen) {
    /** The table as of now, whenever the catalog can say. */
    public Cut cut() {
        return stage.await(
                        "a cut",
                        () -> client.cut(Shipments.TABLE)
                                .handle((cut, failure) -> Optional.ofNullable(cut))
                                .join())
                .cut();
    }

    /** Commits a change, sending it again under one id while its outcome is unknown. Returns its version. */
    public long commit(Change change) {
        Commit commit = Commit.of("demo", change);
        RequestId id = stage.await(
                "the catalog to answer",
                () -> client.newRequestId()
                        .handle((made, failure) -> Optional.ofNullable(made))
                        .join());
        return stage.await(
                        "the outcome of a commit",
                        () -> Optional.of(client.submit(id, commit).join())
                                .filter(outcome -> !(outcome instanceof Outcome.Unknown)))
                .orThrow()
                .version();
    }

    /** Waits until a worker has told of that many such steps. */
    List<Message> awaitSteps(WorkerProcess worker, int count, String what, Predicate<Message> wanted) {
        return stage.await(
                worker.name() + " to " + what,
                () -> Optional.of(worker.messages(wanted)).filter(told -> told.size() >= count));
    }

    /** Waits until a mover has copied its rows, and tells of it. The mover goes no further by itself. */
    Message awaitCopy(WorkerProcess mover) {
        Message copy = awaitSteps(mover, 1, "copy rows", message -> message.step() == Step.COPIED)
                .get(0);
        screen.tell(
                Screen.Tone.PLAIN,
                Screen.format(
                        "%s claims partitions %s (token %d) and copies %,d rows from the log into files.",
                        mover.name(), copy.lanes(), copy.token(), copy.rows()));
        return copy;
    }

    /** Waits until another mover has handed off the partitions that were copied, and tells of it. */
    void awaitTakeover(Message copy) {
        Message takeover = stage.await(
                "another mover to take over",
                () -> stage
                        .messages(message -> message.step() == Step.SAVED
                                && message.source().equals(copy.source())
                                && message.lanes().equals(copy.lanes())
                                && message.token() > copy.token())
                        .stream()
                        .findFirst());
        screen.tell(
                Screen.Tone.PLAIN,
                Screen.format(
                        "Its claim runs out. %s claims the same partitions (token %d) and moves their rows itself.",
                        takeover.worker(), takeover.token()));
    }
}
