package io.fedcat.engines.splits;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.file.DataFile;
import io.fedcat.engines.splits.Filter.Compare;
import io.fedcat.engines.splits.Filter.Operator;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FilterTest {
    private static final Column NUMBER = column("long");

    @ParameterizedTest
    @EnumSource(Operator.class)
    void aFileIsRuledOutExactlyWhenNoValueInItsRangePasses(Operator operator) {
        for (long value = 0; value <= 6; value++) {
            long constant = value;
            boolean anyPasses = LongStream.rangeClosed(2, 4).anyMatch(held -> switch (operator) {
                case EQUAL -> held == constant;
                case LESS -> held < constant;
                case AT_MOST -> held <= constant;
                case GREATER -> held > constant;
                case AT_LEAST -> held >= constant;
            });
            assertThat(new Compare(NUMBER, operator, value).mayMatch(file(2L, 4L)))
                    .as("%s %d", operator, value)
                    .isEqualTo(anyPasses);
        }
    }

    @Test
    void partsCombine() {
        List<Filter> parts = List.of(new Compare(NUMBER, Operator.EQUAL, 3L), new Compare(NUMBER, Operator.EQUAL, 9L));

        assertThat(new Filter.Or(parts).mayMatch(file(2L, 4L))).isTrue();
        assertThat(new Filter.And(parts).mayMatch(file(2L, 4L))).isFalse();
        assertThat(Filter.ANY_ROW.mayMatch(file(2L, 4L))).isTrue();
    }

    @Test
    void aFileWithoutARangeIsKept() {
        assertThat(new Compare(NUMBER, Operator.EQUAL, 9L).mayMatch(new DataFile("f", 1, 1, Map.of())))
                .isTrue();
    }

    @Test
    void stringsAreOrderedByCodePoint() {
        // In UTF-16 the emoji comes before the ligature.
        assertThat(new Compare(column("string"), Operator.EQUAL, "ﬁ").mayMatch(file("a", "😀")))
                .isTrue();
    }

    @Test
    void doublesRuleOutNothingSinceARangeMayLeaveOutNaN() {
        assertThat(new Compare(column("double"), Operator.GREATER, 9.0).mayMatch(file(2.0, 4.0)))
                .isTrue();
    }

    private static Column column(String type) {
        return new Column(1, "c", ColumnType.parse(type), false);
    }

    private static DataFile file(Object least, Object most) {
        return new DataFile("f", 1, 1, Map.of(1, new DataFile.Range(least, most)));
    }
}
