package io.fedcat.workers.edit;

import io.fedcat.client.Blocking;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.List;
import java.util.Optional;

/** Attaches a log to an edited table. If the table has had it under another name, its deleted records must stay deleted under the new one. */
public final class ReturningLog {
    private ReturningLog() {}

    /** It is empty if the attachment needs no edit. */
    public static Optional<Outcome<Receipt.Committed>> attach(WorkerContext context, Table table, AttachSource attach) {
        SourceSpec log = attach.source();
        String identity = log.identity();
        if (log.kind() != SourceKind.LOG || identity == null || !table.edits().any()) {
            return Optional.empty();
        }
        return new TableClient(context)
                .rowCounts().stream()
                        .flatMap(counts -> counts.formerSources().stream())
                        .filter(former -> identity.equals(former.identity()))
                        .reduce((earlier, later) -> later)
                        .filter(last -> !last.name().equals(log.name()))
                        .map(last -> attachWithDeaths(context, table, attach, last.name()));
    }

    private static Outcome<Receipt.Committed> attachWithDeaths(
            WorkerContext context, Table table, AttachSource attach, String former) {
        LaneSet truncated =
                attach.allowOverlap() && attach.overlapLanes().isEmpty() ? LaneSet.first(1) : attach.overlapLanes();
        try (Turn turn = Turn.await(context, table.editStore().orElseThrow().name(), ClaimKind.EDIT, LaneSet.NONE)) {
            Table now = turn.table();
            DeadSet dead = context.stores().deadRows().of(now);
            DeadSet copied = dead.renamed(
                            former,
                            lane -> !truncated.contains(lane),
                            attach.source().name())
                    .minus(dead);
            return Blocking.await(context.client()
                    .submit(Commit.of(
                            context.name(),
                            StagedEdit.of(context.stores(), now, turn.token(), copied, List.of(), 0),
                            attach)));
        }
    }
}
