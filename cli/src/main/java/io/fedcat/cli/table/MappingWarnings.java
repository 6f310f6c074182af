package io.fedcat.cli.table;

import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds mappings that the catalog accepts, but that probably do not do what their author meant. */
final class MappingWarnings {
    private static final int SAMPLED_SPLITS = 16;
    private static final int SAMPLED_ROWS = 10_000;

    private MappingWarnings() {}

    /** Warns of each log in which a column's name is or was the key of another column, as after a rename or a drop. */
    static List<String> ofName(Table table, String name) {
        List<Column> columns = table.schema().columns();
        Column column = table.schema().column(name);
        List<String> warnings = new ArrayList<>();
        for (Source source : table.sources()) {
            List<String> keys = source.mapping().stream().map(Field::name).toList();
            int fed = keys.indexOf(column.name());
            int own = columns.indexOf(column);
            if (source.kind() == SourceKind.LOG && fed >= 0 && fed != own) {
                warnings.add(
                        ("a producer's key '%s' in '%s' feeds the column '%s'. To feed '%s', producers must use the"
                                        + " key '%s'. See 'schema remap-column' to change that")
                                .formatted(
                                        column.name(),
                                        source.name(),
                                        columns.get(fed).name(),
                                        column.name(),
                                        keys.get(own)));
            } else if (source.kind() == SourceKind.LOG && keys.get(own).startsWith(column.name() + "_" + column.id())) {
                warnings.add(
                        ("producers may still send the key '%s' in '%s' for another column, so it is not read. To feed '%s', they must use the"
                                        + " key '%s'. See 'schema remap-column' to change that")
                                .formatted(column.name(), source.name(), column.name(), keys.get(own)));
            }
        }
        return warnings;
    }

    /** Warns if a column is null in a sample of one source's rows, as it is when its field is misspelt or absent. */
    static List<String> ofValues(Table table, String column, String source) {
        TableScan scan = TableScan.of(table).select(column);
        int rows = 0;
        try (Stores stores = new Stores();
                Stream<Split> splits = scan.splits(stores, table.source(source));
                RowReader reader =
                        RowReader.concat(splits.limit(SAMPLED_SPLITS).toList(), split -> scan.read(stores, split))) {
            for (Row row = reader.next(); row != null && rows < SAMPLED_ROWS; row = reader.next(), rows++) {
                if (row.get(0) != null) {
                    return List.of();
                }
            }
        }
        return rows == 0
                ? List.of()
                : List.of(("'%s' is null in each of the first %d rows of '%s'. If that is not meant, remap it back now:"
                                + " hand-offs will copy the nulls")
                        .formatted(column, rows, source));
    }
}
