package io.fedcat.workers.bad;

import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.keyed.RecordsInDoubt;
import io.fedcat.workers.turn.TableClient;
import java.util.List;

/** Makes a table's logs set bad records aside from now on, and sets aside those that they have published already. It lets the waiting {@link RecordsInDoubt} go too. */
public final class Sweep {
    private Sweep() {}

    /** Returns how many it found. */
    public static long run(WorkerContext context) {
        TableClient catalog = new TableClient(context);
        long found = 0;
        for (Source log : catalog.table().sources()) {
            if (log.kind() == SourceKind.LOG) {
                if (!log.setsAside()) {
                    catalog.save(List.of(new SetBadRecords(
                            context.table(), catalog.table().schema().id(), log.name(), BadRecords.SET_ASIDE)));
                }
                try (EditTurn turn = EditTurn.await(context, catalog.table())) {
                    found += SchemaAwaitedException.outwait(() -> sweep(context.stores(), turn, log.name()));
                    RecordsInDoubt.accept(context, turn, log.name());
                }
            }
        }
        return found;
    }

    private static long sweep(Stores stores, EditTurn turn, String name) {
        turn.noteProgress();
        StagedEdit staged = turn.begin();
        Table table = staged.table();
        Source log = table.source(name);
        DeadSet dead = stores.deadRows().of(table);
        SettingAside bad = SettingAside.screening(stores, table, name, turn.token());
        Projection columns = Projection.all(table, log)
                .asking((lane, position, why, raw) ->
                        dead.contains(new Origin(name, lane, position)) || bad.passesOver(lane, position, why, raw));
        for (int lane = 0; lane < log.lanes().count(); lane++) {
            try (BatchReader rows = stores.log(table, log).batches(LaneRange.shownBy(log, lane), columns)) {
                while (rows.next() != null) {
                    turn.noteProgress();
                }
            } catch (StoreException e) {
                bad.abandon();
                throw e;
            }
        }
        DeadSet killed = bad.save();
        if (!killed.isEmpty()) {
            Edit edit = staged.settingAside(killed);
            turn.commit(List.of(edit), killed.size(), killed.size() + " bad records")
                    .ifPresent(refusal -> {
                        bad.abandon();
                        throw new CatalogException(refusal);
                    });
        }
        return killed.size();
    }
}
