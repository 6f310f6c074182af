package io.fedcat.workers.keyed;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.row.ChangeOp;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table that is no longer keyed applies no delete, and its log may be trimmed before it is keyed again. So its publishers note each
 * delete among its graves. A first such file, which holds none, tells them to.
 */
public final class PlainDeletes {
    private PlainDeletes() {}

    /**
     * It must come before a plain table publishes these ranges. A note of a record that is not published counts for nothing.
     *
     * @return why the catalog refused the notes
     */
    public static Optional<Problem> note(WorkerContext context, Table table, Source log, List<LaneRange> ranges) {
        if (table.keyed() || filesOf(table).isEmpty()) {
            return Optional.empty();
        }
        Graves notes = Graves.of(table.schema());
        ranges.forEach(range -> find(context.stores().log(table, log), table, log, range, notes));
        if (notes.size() == 0) {
            return Optional.empty();
        }
        try (EditTurn turn = EditTurn.await(context.withListener(event -> {}), table)) {
            StagedEdit staged = turn.begin();
            if (staged.table().schema().id() != table.schema().id()) {
                return Optional.of(new Problem(
                        ErrorCode.BOUND_BEHIND,
                        "expected the table as it was when its deletes were read; found it changed"));
            }
            return turn.commit(List.of(staged.of(DeadSet.NONE, Optional.empty(), 0, notes)), 0, "noted deletes");
        }
    }

    /** Writes the first file, for a table with the schema that it is to have. Under {@link Mark#TABLE} it has each lane's last position. */
    static @Nullable String begin(Stores stores, Table plain, long token, FormatLevel level) {
        Graves none = Graves.of(plain.schema());
        none.add(Mark.TABLE, new Grave(Grave.Kind.MARK, Order.NONE));
        for (Source log : plain.sources()) {
            for (int lane = 0;
                    log.kind() == SourceKind.LOG && lane < log.lanes().count();
                    lane++) {
                Origin last = new Origin(log.name(), lane, log.lanes().end().get(lane) - 1);
                Order place = NotedDelete.of(last, plain.edits().written(), false)
                        .asGrave()
                        .order();
                none.add(Mark.TABLE, new Grave(Grave.Kind.MARK, place, lane));
            }
        }
        return GraveFiles.of(stores, plain).write(token, none, level);
    }

    static List<DeadFile> filesOf(Table table) {
        return table.edits().dead().stream().filter(DeadFile::holdsNotedDeletes).toList();
    }

    /** Those of the published records, by key. */
    static Map<Key, List<NotedDelete>> of(Stores stores, Table table) {
        Map<Key, List<NotedDelete>> deletes = new HashMap<>();
        for (DeadFile file : filesOf(table)) {
            GraveFiles.of(stores, table).store().readGraves(file, NotedDelete.ORDER_BY.size(), (key, grave) -> {
                NotedDelete delete = NotedDelete.in(grave);
                if (grave.order().isKnown() && table.sources().stream().noneMatch(log -> isUnpublished(delete, log))) {
                    deletes.computeIfAbsent(key, unseen -> new ArrayList<>(1)).add(delete);
                }
            });
        }
        return deletes;
    }

    private static boolean isUnpublished(NotedDelete delete, Source log) {
        return log.kind() == SourceKind.LOG
                && delete.lane() < log.lanes().count()
                && delete.follows(
                        new Origin(log.name(), delete.lane(), log.lanes().end().get(delete.lane())));
    }

    private static void find(LogStore store, Table table, Source log, LaneRange range, Graves notes) {
        ChangeRecords format = ChangeRecords.ofKeys(table, log);
        KeyReader keys = new KeyReader(table.schema(), KeyReader.columnsOf(table.schema()));
        ChangeRound.drain(store.batches(range, format.decoded().asking(Undecodable.PASS_OVER_MISFITS)), records -> {
            for (int row = 0; row < records.size(); row++) {
                if (format.op(records, row) == ChangeOp.DELETE) {
                    notes.add(
                            keys.key(records, row),
                            NotedDelete.of(
                                            records.origin(row),
                                            table.edits().written(),
                                            !format.isTombstone(records, row))
                                    .asGrave());
                }
            }
        });
    }
}
