package io.fedcat.model.change;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of an inherited Debezium table that may have got a former column's field, and have no {@link Field#start}. An earlier release
 * recorded neither, so they are told by what it left: a gap in the ids, or a remap.
 */
public final class UnplacedColumns {
    private UnplacedColumns() {}

    /** Their places in the schema. Whether the table is inherited is for the caller to ask. */
    public static int[] of(Table table, Source log) {
        if (log.kind() != SourceKind.LOG || table.schema().recordFormat() != Upsert.Format.DEBEZIUM) {
            return new int[0];
        }
        List<Column> columns = table.schema().columns();
        int[] ids = columns.stream()
                .flatMap(column -> Stream.concat(
                        Stream.of(column.id()), column.innerIds().stream().map(id -> id - NestedType.FIRST_ID)))
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
        long createdAt = firstSetAt(table, 0, columns.size());
        long attachedAt = log.mapping().stream()
                .mapToLong(field -> field.choice().since())
                .min()
                .orElseThrow();
        int firstRemapped = IntStream.range(0, columns.size())
                .filter(place -> wasRemapped(log.mapping().get(place), attachedAt))
                .findFirst()
                .orElse(columns.size());
        return IntStream.range(0, columns.size())
                .filter(place -> needsAStart(log.mapping().get(place)))
                .filter(place -> firstSetAt(table, place, place + 1) > createdAt)
                .filter(place -> place > firstRemapped || followsAGap(columns.get(place), ids))
                .toArray();
    }

    /** The command that gives one its position. */
    public static String stepFor(Table table, Source log, int place) {
        return "fedcat schema remap-column %s %s %s '%s' --since POSITION"
                .formatted(
                        table.name(),
                        table.schema().columns().get(place).name(),
                        log.name(),
                        log.mapping().get(place).name());
    }

    private static boolean needsAStart(Field field) {
        return field.start() == null
                && field.name().contains(Upsert.Format.DEBEZIUM.pathOf(""))
                && !SchemaEdit.Add.isUnique(field.name());
    }

    private static boolean wasRemapped(Field field, long attachedAt) {
        return field.choice().exposed() && field.choice().since() > attachedAt;
    }

    /** Ids count from 1, and none is given twice. */
    private static boolean followsAGap(Column column, int[] sortedIds) {
        return Arrays.binarySearch(sortedIds, column.id()) + 1 < column.id();
    }

    private static long firstSetAt(Table table, int fromPlace, int toPlace) {
        return table.sources().stream()
                .flatMap(source -> source.mapping().subList(fromPlace, toPlace).stream())
                .mapToLong(field -> field.choice().since())
                .min()
                .orElseThrow();
    }
}
