package io.fedcat.workers.keyed;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a table keyed, or changes how it is. The table publishes nothing and takes no statement while its keys are read. */
public final class Rekeying {
    private static final Set<String> OF_THE_ENVELOPE =
            Set.of("before", "after", "source", "op", "ts_ms", "ts_us", "ts_ns", "transaction");

    /** What it may give up. */
    public enum Loss {
        /** The rows that are not their key's latest. */
        DUPLICATES,
        /** All remembered deletes. */
        DELETES
    }

    private Rekeying() {}

    /**
     * @return how many rows are not their key's latest. Nothing has changed if they may not be dropped.
     * @throws CatalogException if the catalog refuses it
     */
    public static long apply(WorkerContext context, UpsertSpec upsert, Set<Loss> accepted) {
        return apply(context, upsert, accepted, warning -> {});
    }

    /** @param warn is told what could not be decided, once the table is keyed */
    public static long apply(WorkerContext context, UpsertSpec upsert, Set<Loss> accepted, Consumer<String> warn) {
        TableClient catalog = new TableClient(context);
        catalog.level().require(upsert.level(), upsert.nulls() == null ? "a keyed table" : "--nulls");
        Table first = keyed(catalog.table(), upsert);
        Optional<String> log = first.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(Source::name)
                .findAny();
        if (upsert.orderBy().isEmpty() && !accepted.contains(Loss.DELETES)) {
            nameTheOrderOfGraves(context);
        }
        Optional<Turn> publishing = log.map(name -> Turn.seize(context, name, ClaimKind.WRITE));
        try (EditTurn turn = EditTurn.await(context, first)) {
            StagedEdit staged = turn.begin();
            Table table = staged.table();
            Table keyed = keyed(table, upsert);
            List<DeadFile> forgotten = accepted.contains(Loss.DELETES)
                    ? table.edits().ofGraves()
                    : Stream.concat(
                                    requireSameOrder(GraveFiles.of(context.stores(), keyed), table).stream(),
                                    PlainDeletes.filesOf(table).stream())
                            .toList();
            Graves graves = Graves.of(keyed.schema());
            Doubts doubts = new Doubts();
            DeadSet losers = Duplicates.of(
                    context.stores(), keyed, !table.keyed(), !accepted.contains(Loss.DELETES), graves, doubts);
            if (!losers.isEmpty() && !accepted.contains(Loss.DUPLICATES)) {
                return losers.size();
            }
            List<String> warnings = doubts.warnings(context.stores(), table);
            DeadSet setAside = doubts.setAside(context.stores(), table, turn.token());
            if (!setAside.isEmpty()) {
                // An edit kills either bad records or other rows.
                save(turn, List.of(staged.settingAside(setAside)), setAside.size(), setAside.size() + " bad records");
                staged = turn.begin();
            }
            List<SchemaEdit> remaps = log.map(name -> toNewFormat(
                            table, table.source(name), keyed.schema().recordFormat()))
                    .orElse(List.of());
            if (!remaps.isEmpty()) {
                // A commit takes only one change of the definition. No record is published between the two.
                catalog.save(List.of(new Alter(table.name(), table.schema().id(), remaps)));
                staged = turn.begin();
            }
            Edit edit = staged.killing(losers.minus(setAside))
                    .withGraves(
                            GraveFiles.of(context.stores(), keyed).write(turn.token(), graves, catalog.level()),
                            forgotten);
            LaneVector end = log.map(name -> table.source(name).lanes().end()).orElse(LaneVector.EMPTY);
            save(
                    turn,
                    List.of(edit, new SetUpsert(table.name(), edit.schemaId(), upsert, end)),
                    losers.size(),
                    "keyed the table");
            warnings.forEach(warn);
            return losers.size();
        } finally {
            publishing.ifPresent(Turn::close);
        }
    }

    /**
     * Makes a table plain. Unless it forgets its deletes, it keeps those that it remembers, and from format level 14 on
     * {@linkplain PlainDeletes notes} the later ones.
     *
     * @throws CatalogException if the catalog refuses it
     */
    public static void turnOff(WorkerContext context, boolean forgetsDeletes) {
        TableClient catalog = new TableClient(context);
        if (!forgetsDeletes) {
            nameTheOrderOfGraves(context);
        }
        Table first = catalog.table();
        boolean notes = !forgetsDeletes
                && first.keyed()
                && first.schema().recordFormat() == Upsert.Format.PLAIN
                && catalog.level().has(FormatLevel.LEVEL_14);
        if (!notes && (!forgetsDeletes || first.edits().ofGraves().isEmpty())) {
            catalog.save(List.of(new SetUpsert(first.name(), first.schema().id(), null, LaneVector.EMPTY)));
            return;
        }
        try (EditTurn turn = EditTurn.await(context, first)) {
            StagedEdit staged = turn.begin();
            Table table = staged.table();
            Edit edit = staged.killing(DeadSet.NONE)
                    .withGraves(
                            notes
                                    ? PlainDeletes.begin(
                                            context.stores(), with(table, null), turn.token(), catalog.level())
                                    : null,
                            notes ? PlainDeletes.filesOf(table) : table.edits().ofGraves());
            save(
                    turn,
                    List.of(edit, new SetUpsert(table.name(), edit.schemaId(), null, LaneVector.EMPTY)),
                    0,
                    "made the table plain");
        }
    }

    /** For a table that is about to lose its order, which alone says what the graves of the release of format level 13 go by. */
    private static void nameTheOrderOfGraves(WorkerContext context) {
        TableClient catalog = new TableClient(context);
        Predicate<Table> hasUnnamed = table -> table.keyed()
                && GraveFiles.of(context.stores(), table).inForce().stream()
                        .anyMatch(file -> GraveFiles.of(context.stores(), table)
                                .store()
                                .orderOfGraves(file)
                                .isEmpty());
        Table first = catalog.table();
        if (!hasUnnamed.test(first)) {
            return;
        }
        try (EditTurn turn = EditTurn.await(context, first)) {
            StagedEdit staged = turn.begin();
            GraveFiles files = GraveFiles.of(context.stores(), staged.table());
            Graves all = files.before(Graves.of(staged.table().schema()), files.inForce());
            save(
                    turn,
                    List.of(staged.killing(DeadSet.NONE)
                            .withGraves(files.write(turn.token(), all, catalog.level()), files.inForce())),
                    0,
                    "rewrote the remembered deletes");
        }
    }

    private static void save(EditTurn turn, List<Change> changes, long rows, String what) {
        turn.commit(changes, rows, what).ifPresent(problem -> {
            throw new CatalogException(problem);
        });
    }

    /** A table without an order keeps its graves for when it has theirs again. It gives the files of no order, which hold no delete. */
    private static List<DeadFile> requireSameOrder(GraveFiles files, Table before) {
        if (files.orderBy().isEmpty()
                || before.schema().orderColumns().equals(files.table().schema().orderColumns())) {
            return List.of();
        }
        List<DeadFile> others = before.edits().ofGraves().stream()
                .filter(file -> !files.store().orderOfGraves(file).equals(Optional.of(files.orderBy())))
                .filter(file -> !files.store().orderOfGraves(file).equals(Optional.of(NotedDelete.ORDER_BY)))
                .toList();
        if (others.stream().anyMatch(file -> !files.store().orderOfGraves(file).equals(Optional.of(List.of())))) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected the order by which %s remembers its deletes; found that this may be another. Nothing was changed."
                            + " To go on, add --forget-deletes. A replay can then bring their rows back",
                    before.name());
        }
        return others;
    }

    /** Moves the columns that lie where one format has them by default to where the other has them. */
    private static List<SchemaEdit> toNewFormat(Table table, Source log, Upsert.Format format) {
        List<SchemaEdit> remaps = new ArrayList<>();
        // The catalog refuses a new format for a log that shows rows.
        if (format == table.schema().recordFormat()
                || !log.lanes().start().equals(log.lanes().end())) {
            return remaps;
        }
        String after = Upsert.Format.DEBEZIUM.pathOf("");
        for (int i = 0; i < log.mapping().size(); i++) {
            String column = table.schema().columns().get(i).name();
            String field = log.mapping().get(i).name();
            if (format == Upsert.Format.PLAIN && field.startsWith(after)) {
                remaps.add(new SchemaEdit.Remap(column, log.name(), field.substring(after.length())));
            } else if (format == Upsert.Format.DEBEZIUM
                    && field.matches("\\w+")
                    && (field.equals(column) || !OF_THE_ENVELOPE.contains(field))) {
                remaps.add(new SchemaEdit.Remap(column, log.name(), format.pathOf(field)));
            }
        }
        return remaps;
    }

    private static Table keyed(Table table, UpsertSpec upsert) {
        Table keyed = with(table, upsert.in(table.schema()));
        KeyedDefinition.require(keyed);
        return keyed;
    }

    static Table with(Table table, @Nullable Upsert upsert) {
        Schema schema = table.schema();
        return table.with(
                table.changedAt(), new Schema(schema.id(), schema.columns(), upsert, schema.layout()), table.sources());
    }
}
