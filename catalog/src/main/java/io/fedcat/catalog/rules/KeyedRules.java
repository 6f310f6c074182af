package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.FormerLog;
import io.fedcat.catalog.tables.LogIntake;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Rule 10: rows enter a keyed table only with an edit, whose writer kills those that they replace. The catalog sees no keys, so it refuses
 * every other way in, and whatever would change the key or the order of a row.
 */
final class KeyedRules {
    private KeyedRules() {}

    static History.Note set(Draft draft, SetUpsert set) {
        TableState state = draft.get(set.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, set.schemaId(), draft.version());
        Upsert upsert = set.upsert() == null ? null : set.upsert().in(table.schema());
        Table after = table.with(
                table.changedAt(),
                new Schema(
                        draft.version(),
                        table.schema().columns(),
                        upsert,
                        table.schema().layout()),
                table.sources());
        KeyedDefinition.require(after);
        if (upsert != null) {
            requireEdit(draft, table, "'fedcat table upsert' makes one");
        }
        for (Source source : table.sources()) {
            if (source.kind() != SourceKind.LOG) {
                continue;
            }
            if (upsert != null && !source.lanes().end().equals(set.end())) {
                throw ErrorCode.BOUND_BEHIND.exception(
                        "expected '%s' to end where it did when its keys were compared; found that it has changed since",
                        source.name());
            }
            if (after.schema().recordFormat() != table.schema().recordFormat() && showsRows(source)) {
                throw ErrorCode.SOURCE_NOT_EMPTY.exception(
                        "expected '%s' to show no rows, since another format would read them differently; found that it does. Hand them off first",
                        source.name());
            }
        }
        draft.define(withNewKeys(state.with(after)));
        return new History.Note("set_upsert", 0, upsert == null ? "not keyed" : "keyed");
    }

    static void requirePublishable(Draft draft, Table table, Publish publish) {
        if (table.keyed() && publish.ranges().stream().anyMatch(range -> range.length() > 0)) {
            requireEdit(draft, table, "Let 'fedcat publisher' publish the records");
        }
    }

    /** While a log shows no rows, a mistaken mapping can still be mended. */
    static void requireRemappable(Table table, Source source, Column column) {
        Upsert upsert = table.schema().upsert();
        if (upsert != null
                && (column.key() || upsert.orderBy().contains(column.id()))
                && (source.kind() != SourceKind.LOG || showsRows(source))) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected a keyed table's key and order to be remapped only in a log that shows no rows; found '%s' in '%s'",
                    column.name(), source.name());
        }
    }

    /** Rows and graves keep the orders that they have. If those are times, they would outrank every later {@code source.lsn}. */
    static void requireComparableOrder(Table table, Source log, Column column, String field) {
        Schema schema = table.schema();
        if (schema.recordFormat() != Upsert.Format.DEBEZIUM
                || !schema.orderColumns().contains(column)
                || table.edits().count() == 0) {
            return;
        }
        String path = FormerFields.pathOf(field);
        String present = FormerFields.pathOf(
                log.mapping().get(schema.columns().indexOf(column)).name());
        if (SourcePosition.isOfTheSource(path) && !path.equals(present)) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected the order '%s' to keep its field, since the rows of %s have values of that; found '%.100s'. Give it a new column with"
                            + " 'fedcat schema add-column' and 'remap-column', and name that in 'fedcat table upsert --order-by COLUMN --forget-deletes'",
                    column.name(), table.name(), path);
        }
    }

    /**
     * The rows of a log that resumes come back unseen, so the table must have gained no key since it left.
     *
     * @param before still has the log among those that were detached
     */
    static void requireResumable(TableState before, Table after, Source log) {
        if (!after.keyed() || !showsRows(log)) {
            return;
        }
        List<LogIntake.DetachedLog> detached = before.intake().detached();
        FormerLog last = detached.get(detached.size() - 1).former();
        if (last == null
                || !last.log().name().equals(log.name())
                || !Objects.equals(
                        last.table().schema().upsert(), after.schema().upsert())
                || !decidingFields(last.table(), last.log()).equals(decidingFields(after, log))
                || !log.lanes().start().hasReached(last.log().lanes().start())) {
            throw ErrorCode.SOURCE_NOT_EMPTY.exception(
                    "expected '%s' to bring no rows back, since %s is keyed and may have other rows with their keys by now; found some."
                            + " Attach it under a new name with all its lanes in --allow-overlap, so that its records are applied again",
                    log.name(), after.name());
        }
    }

    /** Notes that the table may have gained keys, by which its former logs count as those of a table that was not keyed. */
    static TableState withNewKeys(TableState state) {
        return !state.table().keyed() || state.intake().detached().isEmpty()
                ? state
                : state.with(state.intake()
                        .withDetached(
                                log -> true,
                                log -> log.former() == null
                                        ? log
                                        : log.with(
                                                log.takenBelow(), log.former().unkeyed())));
    }

    private static List<String> decidingFields(Table table, Source log) {
        Schema schema = table.schema();
        return Stream.concat(schema.keyColumns().stream(), schema.orderColumns().stream())
                .map(column ->
                        log.mapping().get(schema.columns().indexOf(column)).name())
                .toList();
    }

    private static void requireEdit(Draft draft, Table table, String advice) {
        if (!draft.hasEdited(table.name())) {
            throw ErrorCode.CLAIM_MISMATCH.exception(
                    "expected an edit earlier in the commit, which leaves each key of %s one row; found none. %s",
                    table.name(), advice);
        }
    }

    private static boolean showsRows(Source log) {
        return !log.lanes().start().equals(log.lanes().end());
    }
}
