package io.fedcat.engines.splits;

import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What an engine knows of the rows that it wants. A filter only rules out whole files, so the engine must still test
 * each row. It may therefore leave out any condition that it cannot translate.
 */
public sealed interface Filter {
    /** Rules out nothing. */
    Filter ANY_ROW = new And(List.of());

    /** False only if no row of the file can pass. */
    boolean mayMatch(ColumnRanges file);

    /** The columns that it looks at. */
    Stream<Column> columns();

    /** The same conditions, with each column replaced by one of the same type. */
    Filter map(UnaryOperator<Column> replace);

    /**
     * A comparison, or else {@link #ANY_ROW} if no row could hold the constant, such as a date in the year 10000.
     *
     * @param value of the column's {@link Values class}, or one that stands for it
     */
    static Filter compare(Column column, Operator operator, Object value) {
        try {
            return new Compare(column, operator, Values.fit(value, column.type()));
        } catch (IllegalArgumentException beyondTheType) {
            return ANY_ROW;
        }
    }

    record And(List<Filter> parts) implements Filter {
        public And {
            parts = List.copyOf(parts);
        }

        @Override
        public boolean mayMatch(ColumnRanges file) {
            // It runs for every file of a table, where a stream would take most of a query's planning time.
            for (Filter part : parts) {
                if (!part.mayMatch(file)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public Stream<Column> columns() {
            return parts.stream().flatMap(Filter::columns);
        }

        @Override
        public Filter map(UnaryOperator<Column> replace) {
            return new And(parts.stream().map(part -> part.map(replace)).toList());
        }
    }

    record Or(List<Filter> parts) implements Filter {
        public Or {
            parts = List.copyOf(parts);
        }

        @Override
        public boolean mayMatch(ColumnRanges file) {
            for (Filter part : parts) {
                if (part.mayMatch(file)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public Stream<Column> columns() {
            return parts.stream().flatMap(Filter::columns);
        }

        @Override
        public Filter map(UnaryOperator<Column> replace) {
            return new Or(parts.stream().map(part -> part.map(replace)).toList());
        }
    }

    enum Operator {
        EQUAL,
        LESS,
        AT_MOST,
        GREATER,
        AT_LEAST
    }

    /**
     * A column on the left and a constant on the right. As in SQL, a null passes no comparison.
     *
     * @param value of the column's {@link io.fedcat.data.row.Values class}
     */
    record Compare(Column column, Operator operator, Object value) implements Filter {
        @Override
        public boolean mayMatch(ColumnRanges file) {
            DataFile.Range range = file.rangeOf(column.id());
            if (range == null || !DataFile.Range.canRuleOut(column.type())) {
                return true;
            }
            return switch (operator) {
                case EQUAL -> compare(range.least()) <= 0 && compare(range.most()) >= 0;
                case LESS -> compare(range.least()) < 0;
                case AT_MOST -> compare(range.least()) <= 0;
                case GREATER -> compare(range.most()) > 0;
                case AT_LEAST -> compare(range.most()) >= 0;
            };
        }

        @Override
        public Stream<Column> columns() {
            return Stream.of(column);
        }

        @Override
        public Filter map(UnaryOperator<Column> replace) {
            return new Compare(replace.apply(column), operator, value);
        }

        private int compare(Object bound) {
            return DataFile.Range.compare(bound, value);
        }
    }
}
