package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import java.util.List;

/**
 * What a query needs of one table, over all the places where it names it.
 *
 * @param scan with the columns that it reads, and a filter for the files
 * @param mayStopEarly whether it is likely to read only the first few rows, as under a bare LIMIT
 * @param testedForNull the columns that {@link NullTests} must shield
 */
record Need(TableScan scan, boolean mayStopEarly, List<Column> testedForNull) {
    static Need ofACount(Table table) {
        return new Need(TableScan.of(table).select(List.of()), false, List.of());
    }
}
