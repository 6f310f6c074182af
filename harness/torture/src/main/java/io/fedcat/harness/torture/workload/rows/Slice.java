package io.fedcat.harness.torture.workload.rows;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Filter;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * The rows whose key or amount lies in a closed interval. A scan in slices is judged as one whole scan, so a file that is wrongly
 * skipped for a filter shows as missing rows.
 */
record Slice(String column, long least, long most) {
    private static final int NEWEST_POSITIONS = 40;

    /** Three slices that have each row once, with their edges where few files have rows. */
    static List<Slice> partition(Table table, Random random) {
        if (random.nextBoolean()) {
            // Only a corrected amount lies beyond an int.
            return around(Cargo.AMOUNT, Integer.MIN_VALUE, Integer.MAX_VALUE);
        }
        LaneBounds log = table.source(Tables.LOG).lanes();
        int lane = random.nextInt(log.count());
        long key = Cargo.id(lane, Math.max(0, log.end().get(lane) - 1 - random.nextInt(NEWEST_POSITIONS)));
        return around(Cargo.KEY, key, key);
    }

    boolean contains(Row row) {
        long value = (Long) requireNonNull(row.get(column.equals(Cargo.KEY) ? 0 : 1));
        return least <= value && value <= most;
    }

    Filter asFilter(Table table) {
        return least == most
                ? Filter.compare(table.schema().column(column), Filter.Operator.EQUAL, least)
                : new Filter.And(List.of(
                        Filter.compare(table.schema().column(column), Filter.Operator.AT_LEAST, least),
                        Filter.compare(table.schema().column(column), Filter.Operator.AT_MOST, most)));
    }

    Expression asExpression() {
        return Expressions.and(
                Expressions.greaterThanOrEqual(column, least), Expressions.lessThanOrEqual(column, most));
    }

    private static List<Slice> around(String column, long least, long most) {
        return List.of(
                new Slice(column, Long.MIN_VALUE, least - 1),
                new Slice(column, least, most),
                new Slice(column, most + 1, Long.MAX_VALUE));
    }
}
