package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.AbandonedKeys;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Objects;

/** Keeps each log's {@link NewFields}, so that neither a pool nor {@code record_rest()} takes a field that is left out on purpose. */
final class NewFieldRules {
    private NewFieldRules() {}

    static Source defined(Source source, SourceSpec spec) {
        return spec.newFields() == null && spec.knownFields().isEmpty()
                ? source
                : with(
                        source,
                        Objects.requireNonNullElse(spec.newFields(), NewFields.Policy.REPORT),
                        spec.knownFields());
    }

    static History.Note set(Draft draft, SetNewFields set) {
        TableState state = draft.get(set.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, set.schemaId(), draft.version());
        Source log = with(table.source(set.source()), set.newFields(), set.knownFields());
        MovedRests.requireNoneHoldsAKnown(state, log, set.knownFields());
        log = rereadingTheRest(log, draft.version());
        draft.define(withDropped(state.with(Definitions.redefined(
                table,
                draft.version(),
                table.schema().columns(),
                table.with(log).sources()))));
        // A publish that is under way may not have been screened.
        draft.endClaims(
                table.name(),
                claim -> claim.kind() == ClaimKind.WRITE && claim.source().equals(set.source()));
        return new History.Note("set_new_fields", 0, set.source() + ", " + set.newFields());
    }

    /** The log's setting once it has these fields too. */
    static NewFields after(TableState state, AddFields add) {
        Source log = state.table().source(add.source());
        NewFields setting = log.newFields();
        if (setting == null || !log.addsFields()) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected '%s' to have new_fields: add; found that it has not. Add the columns with an alter",
                    log.name());
        }
        for (AddFields.Added added : add.fields()) {
            LogField field = LogField.parse(added.field());
            boolean isLeftOut = field.part() != LogField.Part.VALUE || field.format() == LogField.Format.RECORD_REST;
            for (String path = field.path();
                    !path.isEmpty();
                    path = path.substring(0, Math.max(0, path.lastIndexOf('.')))) {
                isLeftOut |= setting.leavesOut(path);
            }
            if (isLeftOut
                    || field.path().isEmpty()
                    || setting.known().stream().anyMatch(known -> known.startsWith(field.path() + "."))) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected a new field of the records' values; found '%s', which is left out on purpose. Add its column with an alter",
                        added.field());
            }
        }
        int count = setting.added() + add.fields().size();
        if (count > NewFields.MOST_ADDED) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected at most %d columns to be added for the new fields of '%s'; found %d, with '%s'. Check its producers. Then"
                            + " 'fedcat table new-fields %s add' allows as many again, and its --known leaves fields out",
                    NewFields.MOST_ADDED, log.name(), count, add.fields().get(0).field(), add.table());
        }
        return new NewFields(setting.policy(), setting.known(), setting.dropped(), count);
    }

    /** After a change of what the other columns read, a copy of the rest may hold too much or too little. */
    static Source rereadingTheRest(Source log, long version) {
        return log.newFields() == null || !hasRest(log)
                ? log
                : log.with(
                        log.mapping().stream()
                                .map(field -> isRest(field) ? field.keptIn(version) : field)
                                .toList(),
                        log.marks());
    }

    /** Shows the logs' readers which fields columns have had. */
    static TableState withDropped(TableState state) {
        TableState next = state;
        AbandonedKeys keys = state.retiredKeys().abandoned();
        for (Source log : state.table().sources()) {
            NewFields setting = log.newFields();
            if (setting == null) {
                continue;
            }
            if (keys.hasOverflowed() && (log.addsFields() || hasRest(log))) {
                throw ErrorCode.TOO_LARGE.exception(
                        "expected at most %d dropped or remapped keys, so that '%s' can tell them from new fields; found more."
                                + " Give it new_fields: report, and no column that reads record_rest()",
                        Limits.ABANDONED_KEYS, log.name());
            }
            if (setting.dropped().size() != keys.digests().size()) {
                next = next.with(next.table()
                        .with(log.taking(new NewFields(
                                setting.policy(), setting.known(), List.copyOf(keys.digests()), setting.added()))));
            }
        }
        return next;
    }

    static void requireSetting(Source source, String field) {
        if (source.newFields() == null && LogField.parse(field).format() == LogField.Format.RECORD_REST) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected '%s' to have new_fields, since a column reads record_rest(); found none. Set it first",
                    source.name());
        }
    }

    private static Source with(Source log, NewFields.Policy policy, List<String> known) {
        Continuity.requireKind(log, SourceKind.LOG);
        return log.taking(new NewFields(policy, known, List.of(), 0));
    }

    private static boolean hasRest(Source log) {
        return log.mapping().stream().anyMatch(NewFieldRules::isRest);
    }

    private static boolean isRest(Field field) {
        return LogField.parse(field.name()).format() == LogField.Format.RECORD_REST;
    }
}
