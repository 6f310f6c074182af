package io.fedcat.workers.keyed;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.List;
import java.util.Optional;

/** Makes a table keyed, or changes how it is. The table publishes nothing and takes no statement while its keys are read. */
public final class Rekeying {
    private Rekeying() {}

    /**
     * @param mayDrop whether the rows that are not their key's latest may die
     * @return how many those are. Nothing has changed if they may not be dropped.
     * @throws CatalogException if the catalog refuses it
     */
    public static long apply(WorkerContext context, UpsertSpec upsert, boolean mayDrop) {
        TableClient catalog = new TableClient(context);
        catalog.level().require(FormatLevel.LEVEL_12, "a keyed table");
        Table first = keyed(catalog.table(), upsert);
        Optional<String> log = first.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(Source::name)
                .findAny();
        Optional<Turn> publishing = log.map(name -> Turn.seize(context, name, ClaimKind.WRITE));
        try (EditTurn turn = EditTurn.await(context, first)) {
            StagedEdit staged = turn.begin();
            Table table = staged.table();
            Table keyed = keyed(table, upsert);
            DeadSet losers = Duplicates.of(context.stores(), keyed);
            if (!losers.isEmpty() && !mayDrop) {
                return losers.size();
            }
            Edit edit = staged.killing(losers);
            boolean keepsOrder =
                    table.schema().orderColumns().equals(keyed.schema().orderColumns());
            LaneVector end = log.map(name -> table.source(name).lanes().end()).orElse(LaneVector.EMPTY);
            turn.commit(
                            List.of(
                                    keepsOrder
                                            ? edit
                                            : edit.withGraves(
                                                    null, table.edits().ofGraves()),
                                    new SetUpsert(table.name(), table.schema().id(), upsert, end)),
                            losers.size(),
                            "keyed the table")
                    .ifPresent(refusal -> {
                        throw new CatalogException(refusal);
                    });
            return losers.size();
        } finally {
            publishing.ifPresent(Turn::close);
        }
    }

    private static Table keyed(Table table, UpsertSpec upsert) {
        Schema schema = table.schema();
        Table keyed = table.with(
                table.changedAt(),
                new Schema(schema.id(), schema.columns(), upsert.in(schema), schema.layout()),
                table.sources());
        KeyedDefinition.require(keyed);
        return keyed;
    }
}
