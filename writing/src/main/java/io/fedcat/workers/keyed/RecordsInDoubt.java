package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Values;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Mark;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.TableClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Debezium's records of one round after which the table may differ from its source, whatever is done with them. Later changes would build on a
 * guess, so each stops its lane, in any log, until an operator has accepted it. See journal/decisions/a-doubt-stops-its-lane.md.
 */
public final class RecordsInDoubt {
    private static final int LONGEST_KEY = 200;

    private final ChangeRound round;
    private final KeyStates states;
    private final boolean acceptsAll;
    private final Map<Origin, String> reasons = new LinkedHashMap<>();

    RecordsInDoubt(ChangeRound round, KeyStates states, boolean acceptsAll) {
        this.round = round;
        this.states = states;
        this.acceptsAll = acceptsAll;
    }

    /** Accepts those that a log has now, and has not published. Its publisher then lists them as bad records. */
    public static void accept(WorkerContext context, EditTurn turn, String name) {
        TableClient catalog = new TableClient(context);
        if (catalog.table().schema().recordFormat() != Upsert.Format.DEBEZIUM) {
            return;
        }
        StagedEdit staged = turn.begin();
        Table table = staged.table();
        Source log = table.source(name);
        LaneVector ends = context.stores().log(table, log).ends(log.lanes().count());
        Graves marks = Graves.of(table.schema());
        for (int lane = 0; lane < log.lanes().count(); lane++) {
            if (ends.get(lane) > log.lanes().end().get(lane)) {
                KeyStates.asMarks(markOf(name, lane), ends.get(lane), marks::add);
            }
        }
        if (marks.size() > 0) {
            catalog.level().require(FormatLevel.LEVEL_14, "setting aside the records that are in doubt");
            turn.commit(List.of(staged.of(DeadSet.NONE, Optional.empty(), 0, marks)), 0, "accepted doubts")
                    .ifPresent(refusal -> {
                        throw new CatalogException(refusal);
                    });
        }
    }

    /** @param reason also says what mends the table once the record has been set aside */
    void add(Origin record, String reason) {
        reasons.putIfAbsent(record, reason);
    }

    /**
     * Call it after all records. It gives them all, with their reasons.
     *
     * @throws LaneStop for the first that has not been accepted
     */
    Map<Origin, String> requireAccepted() {
        reasons.forEach((record, reason) -> {
            if (!acceptsAll && record.position() >= states.numberOf(markOf(record.source(), record.lane()))) {
                throw new LaneStop(
                        record,
                        "%sis in doubt: %s. To go on without that certainty: fedcat bad-records %s --set-aside"
                                .formatted(keyOf(record), reason, round.table().name()));
            }
        });
        return reasons;
    }

    /** It is empty for a record without one. */
    private String keyOf(Origin record) {
        Schema schema = round.table().schema();
        StringJoiner key = new StringJoiner(", ", "(", ") ").setEmptyValue("");
        round.forEachBatch(records -> {
            Batch found = records.filter(row -> records.origin(row).equals(record));
            if (found.size() > 0 && round.format().op(found, 0).hasKey()) {
                Batch batch = round.format().normalized(found);
                schema.keyColumns().forEach(column -> {
                    Object value =
                            batch.column(schema.columns().indexOf(column)).get(0);
                    String text = value == null ? "null" : Values.text(value);
                    key.add(column.name() + "=" + text.substring(0, Math.min(text.length(), LONGEST_KEY)));
                });
            }
        });
        return key.toString();
    }

    private static Key markOf(String log, int lane) {
        return Mark.ACCEPTED_BELOW.of(((long) log.hashCode() << Integer.SIZE) + lane);
    }
}
