package io.fedcat.engines.rest.plan;

import io.fedcat.engines.splits.Filter;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.parquet.IcebergTypes;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.expressions.NamedReference;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of an engine's filter that is sure to mean the same after its way through JSON. It passes every row that the whole does, and
 * the engine tests each row itself.
 *
 * @param residual the same for the engine, which skips row groups by it
 */
record ScanFilter(Filter files, Expression residual) {
    private static final ScanFilter ANY_ROW = new ScanFilter(Filter.ANY_ROW, Expressions.alwaysTrue());

    /** JSON loses a float's width and sign, and engines differ on the order of UUIDs. */
    private static final Set<Kind> KEPT =
            EnumSet.of(Kind.INT, Kind.LONG, Kind.DECIMAL, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.STRING);

    /** As in Iceberg's own planning. */
    private static final int LONGEST_LIST = 200;

    static ScanFilter of(@Nullable Expression filter, Schema schema, boolean caseSensitive) {
        return filter == null ? ANY_ROW : withoutNot(Expressions.rewriteNot(filter), schema, caseSensitive);
    }

    private static ScanFilter withoutNot(Expression filter, Schema schema, boolean caseSensitive) {
        if (filter instanceof And and) {
            ScanFilter left = withoutNot(and.left(), schema, caseSensitive);
            ScanFilter right = withoutNot(and.right(), schema, caseSensitive);
            return new ScanFilter(
                    new Filter.And(List.of(left.files, right.files)), Expressions.and(left.residual, right.residual));
        }
        if (filter instanceof Or or) {
            ScanFilter left = withoutNot(or.left(), schema, caseSensitive);
            ScanFilter right = withoutNot(or.right(), schema, caseSensitive);
            return new ScanFilter(
                    new Filter.Or(List.of(left.files, right.files)), Expressions.or(left.residual, right.residual));
        }
        if (!(filter instanceof UnboundPredicate<?> test) || !(test.term() instanceof NamedReference<?> named)) {
            return ANY_ROW;
        }
        return schema.columns().stream()
                .filter(column -> caseSensitive
                        ? column.name().equals(named.name())
                        : column.name().equalsIgnoreCase(named.name()))
                .findFirst()
                .filter(column -> KEPT.contains(column.type().kind()))
                .flatMap(column -> comparison(test, column))
                .map(files -> new ScanFilter(files, test))
                .orElse(ANY_ROW);
    }

    private static Optional<Filter> comparison(UnboundPredicate<?> test, Column column) {
        Filter.Operator operator = switch (test.op()) {
            case EQ, IN -> Filter.Operator.EQUAL;
            case LT -> Filter.Operator.LESS;
            case LT_EQ -> Filter.Operator.AT_MOST;
            case GT -> Filter.Operator.GREATER;
            case GT_EQ -> Filter.Operator.AT_LEAST;
            default -> null;
        };
        if (operator == null || test.literals().size() > LONGEST_LIST) {
            return Optional.empty();
        }
        List<Filter> each = test.literals().stream()
                .map(literal -> compare(column, operator, literal))
                .toList();
        return each.contains(Filter.ANY_ROW) ? Optional.empty() : Optional.of(new Filter.Or(each));
    }

    private static Filter compare(Column column, Filter.Operator operator, Literal<?> literal) {
        try {
            Literal<?> typed = literal.to(IcebergTypes.of(column.type()));
            return typed == null
                    ? Filter.ANY_ROW
                    : Filter.compare(column, operator, IcebergTypes.toValue(typed.value(), column.type()));
        } catch (RuntimeException beyondTheType) {
            // Each kind of literal has an exception of its own for that.
            return Filter.ANY_ROW;
        }
    }
}
