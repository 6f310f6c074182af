package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Once a row has left its log, its {@code record_rest()} is plain text, which any engine reads as it is. So no key may come to be left
 * out that such a text may hold.
 */
final class MovedRests {
    /** @param log null if it is detached */
    private record Rest(
            Column column, String name, @Nullable Source log) {}

    private MovedRests() {}

    /** Checks an alter that dropped or remapped columns. */
    static void requireNoneHoldsADropped(TableState before, Table after) {
        for (Rest rest : restsOf(before, after)) {
            Source log = rest.log();
            if (log != null
                    && !fieldOf(after.source(log.name()), rest.column().id())
                            .map(Field::name)
                            .equals(Optional.of(rest.name()))) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected '%s' to go on reading %s, since rows have moved with those keys; found a remap. Drop it, and add another",
                        rest.column().name(), rest.name());
            }
            for (Column column : before.table().schema().columns()) {
                if (!has(after, column.id())) {
                    for (String key : keysOf(before, column)) {
                        requireLacking(before.table(), rest, key);
                    }
                    requireNotRemapped(before.table(), rest, column);
                }
            }
        }
    }

    /** Checks the paths that a log is to leave out from now on. */
    static void requireNoneHoldsAKnown(TableState state, Source log, List<String> known) {
        for (Rest rest : restsOf(state, state.table())) {
            if (rest.log() != null && rest.log().name().equals(log.name())) {
                known.forEach(path -> requireLacking(state.table(), rest, path));
            }
        }
    }

    /** Those that stay in the table, if any row may have moved. */
    private static List<Rest> restsOf(TableState before, Table after) {
        Table table = before.table();
        List<Rest> rests = new ArrayList<>();
        if (table.sources().stream().allMatch(MovedRests::hasNoMovedRow)) {
            return rests;
        }
        for (Source log : table.sources()) {
            if (log.newFields() != null) {
                for (Field field : log.mapping()) {
                    addIfRest(rests, after, field.column(), field.name(), log);
                }
            }
        }
        before.intake().formerKeys().forEach((column, key) -> {
            if (rests.stream().noneMatch(rest -> rest.column().id() == column)) {
                addIfRest(rests, after, column, key, null);
            }
        });
        return rests;
    }

    private static void addIfRest(List<Rest> rests, Table table, int column, String key, @Nullable Source log) {
        if (LogField.parse(key).format() == LogField.Format.RECORD_REST) {
            ListEditor.find(table.schema().columns(), Column::id, column)
                    .ifPresent(staying -> rests.add(new Rest(staying, key, log)));
        }
    }

    private static boolean hasNoMovedRow(Source source) {
        return source.kind() == SourceKind.LOG || source.showsAttachedTable() || source.isUnwritten();
    }

    private static List<String> keysOf(TableState state, Column column) {
        List<String> keys = new ArrayList<>();
        for (Source log : state.table().sources()) {
            if (log.kind() == SourceKind.LOG) {
                fieldOf(log, column.id()).ifPresent(field -> keys.add(field.name()));
            }
        }
        Map<Integer, String> former = state.intake().formerKeys();
        Optional.ofNullable(former.get(column.id())).ifPresent(keys::add);
        return keys;
    }

    private static void requireLacking(Table table, Rest rest, String key) {
        LogField field = LogField.parse(key);
        if (field.part() != LogField.Part.VALUE
                || field.format() == LogField.Format.RECORD_REST
                || field.path().isEmpty()
                || SchemaEdit.Add.isUnique(key)) {
            return;
        }
        Source log = rest.log();
        if (log == null || !(isKnown(log, field.path()) || wasAlwaysRead(table, rest, log, field.path()))) {
            throw mayHold(rest, field.path());
        }
    }

    /** The catalog has only a digest of the key that such a column read before. */
    private static void requireNotRemapped(Table table, Rest rest, Column dropped) {
        Source log = rest.log();
        if (log != null
                && fieldOf(log, dropped.id())
                        .filter(field ->
                                field.choice().exposed() && field.choice().since() > addedAt(table, rest))
                        .filter(field ->
                                !isKnown(log, LogField.parse(field.name()).path()))
                        .isPresent()) {
            throw mayHold(rest, dropped.name());
        }
    }

    private static long addedAt(Table table, Rest rest) {
        return table.sources().stream()
                .flatMap(source -> fieldOf(source, rest.column().id()).stream())
                .mapToLong(field -> field.choice().since())
                .min()
                .orElseThrow();
    }

    private static boolean isKnown(Source log, String path) {
        return Objects.requireNonNullElse(log.newFields(), NewFields.DEFAULT).known().stream()
                .anyMatch(known -> (path + ".").startsWith(known + "."));
    }

    /** A column reads nothing inside a list, so one whose path is longer than a step may have left its key in the rest. */
    private static boolean wasAlwaysRead(Table table, Rest rest, Source log, String path) {
        String parent = path.substring(0, Math.max(0, path.lastIndexOf('.')));
        if (!parent.isEmpty() && !parent.equals(LogField.parse(rest.name()).path())) {
            return false;
        }
        int id = rest.column().id();
        long added = addedAt(table, rest);
        List<String> names = LogField.namesOf(path).toList();
        return log.mapping().stream()
                .filter(field -> names.contains(field.name()))
                .anyMatch(field ->
                        field.choice().since() == added || (field.choice().since() < added && field.column() < id));
    }

    private static boolean has(Table table, int column) {
        return ListEditor.find(table.schema().columns(), Column::id, column).isPresent();
    }

    private static Optional<Field> fieldOf(Source source, int column) {
        return ListEditor.find(source.mapping(), Field::column, column);
    }

    private static CatalogException mayHold(Rest rest, String path) {
        return ErrorCode.BAD_MAPPING.exception(
                "expected no row to keep '%s' once it is left out; found that '%s' may hold it, in rows that have moved."
                        + " Drop '%s' first. docs/topics.md says how to keep its other keys",
                path, rest.column().name(), rest.column().name());
    }
}
