package io.fedcat.workers.input;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.DateOrder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What settles the meaning of a CSV file.
 *
 * @param schema of the table, whose columns' names tell the header from a title, and its separator from text
 * @param ignored further names that the header may have
 */
public record CsvReading(CsvRecords.EmptyRows emptyRows, DateOrder dates, Schema schema, List<String> ignored) {
    /** Whatever has two meanings is refused. */
    public static CsvReading strict(Schema schema) {
        return new CsvReading(CsvRecords.EmptyRows.REFUSE, DateOrder.UNKNOWN, schema, List.of());
    }

    /** In any case. */
    Set<String> names() {
        return Stream.concat(schema.columns().stream().map(Column::name), ignored.stream())
                .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
    }

    /** The places of the fields that the order of dates applies to. */
    int[] datesAmong(List<String> names) {
        Set<ColumnType.Kind> dated =
                Set.of(ColumnType.Kind.DATE, ColumnType.Kind.TIMESTAMP, ColumnType.Kind.TIMESTAMPTZ);
        return IntStream.range(0, dates == DateOrder.UNKNOWN ? 0 : names.size())
                .filter(place -> schema.find(names.get(place))
                        .filter(column -> dated.contains(column.type().kind()))
                        .isPresent())
                .toArray();
    }
}
