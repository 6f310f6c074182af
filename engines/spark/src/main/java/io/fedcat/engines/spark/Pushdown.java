package io.fedcat.engines.spark;

import io.fedcat.engines.spark.read.SparkTypes;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.StructType;

/** Hears from Spark which columns and rows a query wants. Filters only skip files and row groups, so Spark keeps them too. */
final class Pushdown implements SupportsPushDownRequiredColumns, SupportsPushDownV2Filters {
    private final QueryCut cut;
    private TableScan scan;
    private Predicate[] pushed = {};

    Pushdown(Table planned, QueryCut cut) {
        this.cut = cut;
        this.scan = TableScan.of(planned);
    }

    @Override
    public void pruneColumns(StructType required) {
        scan = scan.select(required.fieldNames());
    }

    @Override
    public Predicate[] pushPredicates(Predicate[] predicates) {
        pushed = Stream.of(predicates)
                .filter(predicate -> !translate(predicate).equals(Filter.ANY_ROW))
                .toArray(Predicate[]::new);
        scan = scan.where(new Filter.And(translateEach(pushed)));
        return predicates;
    }

    @Override
    public Predicate[] pushedPredicates() {
        return pushed;
    }

    @Override
    public Scan build() {
        return new CutScan(
                cut, scan.on(cut.cut().table(scan.table().name())), SparkTypes.of(scan.columns()), List.of(pushed));
    }

    private List<Filter> translateEach(Expression[] conditions) {
        return Stream.of(conditions).map(this::translate).toList();
    }

    private Filter translate(Expression condition) {
        Expression[] operands = condition.children();
        return switch (condition instanceof Predicate predicate ? predicate.name() : "") {
            case "AND" -> new Filter.And(translateEach(operands));
            case "OR" -> new Filter.Or(translateEach(operands));
            case "=" -> compare(operands[0], Operator.EQUAL, operands[1]);
            case "<" -> compare(operands[0], Operator.LESS, operands[1]);
            case "<=" -> compare(operands[0], Operator.AT_MOST, operands[1]);
            case ">" -> compare(operands[0], Operator.GREATER, operands[1]);
            case ">=" -> compare(operands[0], Operator.AT_LEAST, operands[1]);
            case "IN" ->
                new Filter.Or(Stream.of(operands)
                        .skip(1)
                        .map(value -> compare(operands[0], Operator.EQUAL, value))
                        .toList());
            default -> Filter.ANY_ROW;
        };
    }

    private Filter compare(Expression left, Operator operator, Expression right) {
        if (!(left instanceof NamedReference name && right instanceof Literal<?> constant)
                || name.fieldNames().length > 1) {
            return Filter.ANY_ROW;
        }
        Column column = scan.table().schema().column(name.fieldNames()[0]);
        return SparkTypes.valueOf(constant, column.type())
                .map(value -> Filter.compare(column, operator, value))
                .orElse(Filter.ANY_ROW);
    }
}
