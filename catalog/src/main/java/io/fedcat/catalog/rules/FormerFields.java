package io.fedcat.catalog.rules;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.tables.RetiredKeys;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.UnplacedColumns;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log's field never serves two columns. See journal/decisions/a-field-serves-one-column.md. */
final class FormerFields {
    private static final String PAYLOAD = "payload.";
    private static final String COMMIT_TIME = "source.ts_ms";

    private FormerFields() {}

    /** Refuses an added column a key that another has had, unless a position parts their records. */
    static void requireNoneAt(String key, SchemaEdit.Add add, Table table, RetiredKeys retired) {
        boolean isDebezium = table.schema().recordFormat() == Upsert.Format.DEBEZIUM;
        String path = pathOf(key);
        boolean wasAnothers = (isDebezium
                        ? Stream.of(path, PAYLOAD + path)
                        : Stream.of(LogField.parse(key).path()))
                .flatMap(LogField::namesOf)
                .anyMatch(retired::mayStillBeSent);
        if (!wasAnothers || add.since() != null) {
            return;
        }
        throw isDebezium
                ? ErrorCode.BAD_MAPPING.exception(
                        "expected to be told where the values of '%s' begin, since another column has had the field '%s' and Debezium"
                                + " may send its changes again; found no position. Add --since POSITION: a value of %s from between"
                                + " the drop and the add in the source. If the source never dropped it, give 0",
                        add.column(), key, usualPath(table))
                : ErrorCode.BAD_MAPPING.exception(
                        "expected a key of its own for '%s'; found '%s', which another column has had. Name another with --field",
                        add.column(), key);
    }

    /** An earlier release may not have recorded the key of a column that it dropped or remapped. */
    static void requireNamedIfUnknown(SchemaEdit.Add add, TableState inherited) {
        Table table = inherited.table();
        if (add.field() == null && add.since() == null && !add.uniqueField() && mayHaveFormerKeys(inherited)) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected the field of '%s' to be named, since %s is older than format level 18 and has dropped or remapped a"
                            + " column, whose key may be unknown; found none. If no column has had it, add: --field %s (in the API, 'field'). Otherwise %s",
                    add.column(),
                    table.name(),
                    table.schema().recordFormat().pathOf(add.column()),
                    table.schema().recordFormat() == Upsert.Format.DEBEZIUM
                            ? "add --since POSITION"
                            : "name a new key, and have the producers send that");
        }
    }

    /** What an alter does from level 18 on is known, so a column that only now looks as if it had a former one's field begins at 0. */
    static Table withNoMoreUnplaced(Table before, Table altered) {
        Table placed = altered;
        for (Source log : logsOf(altered)) {
            Set<Integer> earlier = IntStream.of(UnplacedColumns.of(before, before.source(log.name())))
                    .mapToObj(place -> before.schema().columns().get(place).id())
                    .collect(Collectors.toSet());
            int[] places = IntStream.of(UnplacedColumns.of(altered, log))
                    .filter(place -> !earlier.contains(log.mapping().get(place).column()))
                    .toArray();
            if (places.length > 0) {
                SourcePosition first = new SourcePosition(usualPath(altered), 0);
                List<Field> mapping = new ArrayList<>(log.mapping());
                IntStream.of(places)
                        .forEach(place -> mapping.set(place, mapping.get(place).startingAt(first)));
                placed = placed.with(log.with(mapping, log.marks()));
            }
        }
        return placed;
    }

    /** Gives a request's position the path that it may have left out. */
    static @Nullable SourcePosition resolved(@Nullable SourcePosition asked, Table table) {
        if (asked == null) {
            return null;
        }
        if (table.schema().recordFormat() != Upsert.Format.DEBEZIUM
                || logsOf(table).isEmpty()) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected a position only for a table that has a log of Debezium's; found one for %s. Attach that log first, or leave it out",
                    table.name());
        }
        return asked.path() == null ? new SourcePosition(usualPath(table), asked.position()) : asked;
    }

    /** The position that a field keeps in a remap that gives none. Dropped unseen, it would be missing after a remap back. */
    static @Nullable SourcePosition keptBy(SchemaEdit.Remap remap, Field field, Table table) {
        SourcePosition start = field.start();
        if (start == null || areOfOneColumn(field.name(), remap.field())) {
            return start;
        }
        if (table.schema().recordFormat() != Upsert.Format.DEBEZIUM) {
            return null;
        }
        throw ErrorCode.BAD_MAPPING.exception(
                "expected to be told where the values of '%s' begin in its new field, since it has a position in '%s'; found none."
                        + " To keep that, add --since %s=%d. If all values of the new field are this column's, add --since 0",
                remap.column(), field.name(), requireNonNull(start.path()), start.position());
    }

    /** Whether two keys name the same column of the source, in whatever format, and with or without an envelope. */
    private static boolean areOfOneColumn(String key, String other) {
        String after = Upsert.Format.DEBEZIUM.pathOf("");
        return without(after, pathOf(key)).equals(without(after, pathOf(other)));
    }

    private static String usualPath(Table table) {
        int place =
                table.schema().columns().indexOf(table.schema().orderColumns().get(0));
        return logsOf(table).stream()
                .map(log -> pathOf(log.mapping().get(place).name()))
                .filter(SourcePosition::isOfTheSource)
                .findFirst()
                .orElse(COMMIT_TIME);
    }

    private static boolean mayHaveFormerKeys(TableState state) {
        // Each column and each inner field has taken one id.
        long ids = state.table().schema().columns().stream()
                .mapToLong(column -> 1 + column.type().descendants().count())
                .sum();
        return logsOf(state.table()).stream()
                .anyMatch(log -> ids < state.lastColumnId()
                        || log.mapping().stream()
                                .anyMatch(field -> field.choice().exposed()
                                        && field.choice().since() != state.attachedAt(log)));
    }

    private static List<Source> logsOf(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .toList();
    }

    static String pathOf(String key) {
        return without(PAYLOAD, LogField.parse(key).path());
    }

    private static String without(String prefix, String path) {
        return path.startsWith(prefix) ? path.substring(prefix.length()) : path;
    }
}
