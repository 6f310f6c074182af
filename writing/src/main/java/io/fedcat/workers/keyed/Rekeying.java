package io.fedcat.workers.keyed;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Graves;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Makes a table keyed, or changes how it is. The table publishes nothing and takes no statement while its keys are read. */
public final class Rekeying {
    private static final Set<String> OF_THE_ENVELOPE =
            Set.of("before", "after", "source", "op", "ts_ms", "ts_us", "ts_ns", "transaction");

    /** What it may give up. */
    public enum Loss {
        /** The rows that are not their key's latest. */
        DUPLICATES,
        /** All remembered deletes. */
        DELETES,
        /** All deletes that a plain table has had. Its rows are keyed as they are. */
        PAST
    }

    private Rekeying() {}

    /**
     * @return how many rows are not their key's latest. Nothing has changed if they may not be dropped.
     * @throws CatalogException if the catalog refuses it
     */
    public static long apply(WorkerContext context, UpsertSpec upsert, Set<Loss> accepted) {
        return apply(context, upsert, accepted, warning -> {});
    }

    /** @param warn is told of rows that were set aside, once the table is keyed */
    public static long apply(WorkerContext context, UpsertSpec upsert, Set<Loss> accepted, Consumer<String> warn) {
        TableClient catalog = new TableClient(context);
        catalog.level().require(upsert.level(), upsert.nulls() == null ? "a keyed table" : "--nulls");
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
            List<DeadFile> forgotten = forgottenBy(keyed, table, accepted);
            Graves graves = Graves.of(keyed.schema());
            Replays replays = new Replays();
            DeadSet losers = table.keyed()
                    ? Duplicates.of(context.stores(), keyed, (key, row) -> false)
                    : losersOfPlain(context, table, keyed, !accepted.contains(Loss.PAST), graves, replays);
            if (!losers.isEmpty() && !accepted.contains(Loss.DUPLICATES)) {
                return losers.size();
            }
            DeadSet setAside = replays.setAside(context.stores(), table, turn.token());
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
            if (!setAside.isEmpty()) {
                warn.accept("%s of the dropped rows may be new. 'fedcat bad-records' lists them"
                        .formatted(setAside.size()));
            }
            return losers.size();
        } finally {
            publishing.ifPresent(Turn::close);
        }
    }

    /**
     * Makes a table plain, and forgets its deletes.
     *
     * @throws CatalogException if the catalog refuses it
     */
    public static void turnOff(WorkerContext context) {
        TableClient catalog = new TableClient(context);
        Table first = catalog.table();
        catalog.save(List.of(new SetUpsert(first.name(), first.schema().id(), null, LaneVector.EMPTY)));
        if (catalog.table().edits().ofGraves().isEmpty()) {
            return;
        }
        try (EditTurn turn = EditTurn.await(context, first)) {
            StagedEdit staged = turn.begin();
            Table table = staged.table();
            if (!table.keyed()) {
                save(
                        turn,
                        List.of(staged.killing(DeadSet.NONE)
                                .withGraves(null, table.edits().ofGraves())),
                        0,
                        "forgot the deletes");
            }
        } catch (MissingDataException awaitsASalvage) {
            // A store that has lost a file takes no edit. The graves count for nothing now, and keying or a second call
            // erases them.
        }
    }

    private static DeadSet losersOfPlain(
            WorkerContext context,
            Table plain,
            Table keyed,
            boolean appliesItsDeletes,
            Graves graves,
            Replays replays) {
        Stores stores = context.stores();
        if (appliesItsDeletes) {
            PlainPast.requireInItsLog(stores, keyed);
        }
        UnappliedDeletes deletes = new UnappliedDeletes(stores, plain, keyed, appliesItsDeletes);
        Set<String> sources = ConcurrentHashMap.newKeySet();
        DeadSet duplicates = Duplicates.of(stores, keyed, (key, row) -> {
            if (!sources.contains(row.origin().source())) {
                sources.add(row.origin().source());
            }
            return deletes.takes(key, row);
        });
        DeadSet deleted = deletes.judge(graves, replays);
        if (appliesItsDeletes) {
            // A collector may have trimmed the log just before it was read.
            PlainPast.requireInItsLog(stores, keyed);
            if (!sources.isEmpty() && Blocking.await(context.client().clock()).isInherited(plain)) {
                throw PlainPast.refusal(plain, "a table from before format level 18, whose past is unknown");
            }
            sources.removeIf(
                    name -> name.equals(Edits.SOURCE) || plain.find(name).isPresent());
            PlainPast.requireNoFormerLog(new TableClient(context), plain, sources);
        }
        return duplicates.plus(deleted);
    }

    private static void save(EditTurn turn, List<Change> changes, long rows, String what) {
        turn.commit(changes, rows, what).ifPresent(problem -> {
            throw new CatalogException(problem);
        });
    }

    /** Graves count only in the order that wrote them, and only while no delete has passed them by. */
    private static List<DeadFile> forgottenBy(Table keyed, Table before, Set<Loss> accepted) {
        List<Column> order = keyed.schema().orderColumns();
        if (before.keyed() && !accepted.contains(Loss.DELETES)) {
            if (before.schema().orderColumns().equals(order)) {
                return List.of();
            }
            if (!order.isEmpty() && !before.edits().dead().isEmpty()) {
                throw ErrorCode.BAD_SCHEMA.exception(
                        "expected the order by which %s remembers its deletes; found another. Nothing was changed."
                                + " To go on, add --forget-deletes. A replay can then bring their rows back",
                        before.name());
            }
        }
        return before.edits().ofGraves();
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

    private static Table with(Table table, Upsert upsert) {
        Schema schema = table.schema();
        return table.with(
                table.changedAt(), new Schema(schema.id(), schema.columns(), upsert, schema.layout()), table.sources());
    }
}
