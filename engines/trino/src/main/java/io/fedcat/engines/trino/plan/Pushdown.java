package io.fedcat.engines.trino.plan;

import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.engines.trino.handles.ColumnRef;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns the ranges of values that Trino has found in a query into a filter of files. */
final class Pushdown {
    private Pushdown() {}

    static Filter filterOf(TupleDomain<ColumnHandle> wanted, Table table) {
        return new Filter.And(wanted.simplify(ScanHandle.MAX_RANGES).getDomains().orElse(Map.of()).entrySet().stream()
                .map(entry -> filterOf(((ColumnRef) entry.getKey()).in(table), entry.getValue()))
                .toList());
    }

    private static Filter filterOf(Column column, Domain domain) {
        // A file's ranges say nothing of its nulls.
        if (domain.isNullAllowed() || column.type() instanceof NestedType) {
            return Filter.ANY_ROW;
        }
        return new Filter.Or(domain.getValues().getRanges().getOrderedRanges().stream()
                .map(range -> filterOf(column, range))
                .toList());
    }

    private static Filter filterOf(Column column, Range range) {
        return new Filter.And(List.of(
                bound(column, range.isLowInclusive() ? Operator.AT_LEAST : Operator.GREATER, range.getLowValue()),
                bound(column, range.isHighInclusive() ? Operator.AT_MOST : Operator.LESS, range.getHighValue())));
    }

    private static Filter bound(Column column, Operator operator, Optional<Object> constant) {
        return constant.flatMap(given -> TrinoTypes.fromTrino(given, column.type()))
                .map(value -> Filter.compare(column, operator, value))
                .orElse(Filter.ANY_ROW);
    }
}
