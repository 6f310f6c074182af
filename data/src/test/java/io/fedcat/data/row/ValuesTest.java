package io.fedcat.data.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
    /** Ingest and corrections read JSON's numbers as decimals. */
    @ParameterizedTest
    @ValueSource(strings = {"float", "double"})
    void onlyAnInfinityBecomesOne(String name) {
        ScalarType type = ScalarType.parse(name);

        assertThatIllegalArgumentException().isThrownBy(() -> Values.fit(new BigDecimal("1e400"), type));
        assertThat(Values.fit(Double.NEGATIVE_INFINITY, type)).hasToString("-Infinity");
    }

    @ParameterizedTest
    @CsvSource({
        "time, 16:30:00.1234567",
        "timestamp, 2027-01-04T16:30:00.000000001",
        "timestamptz, 2027-01-04T16:30:00.123456789Z"
    })
    void aTimeThatIsFinerThanAMicrosecondIsRefused(String type, String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Values.fit(text, ScalarType.parse(type)))
                .withMessageContaining("microsecond");
    }

    /** The JDK takes time in the square of the digits, which is hours for a record of a few megabytes. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDecimalOfMillionsOfDigitsIsRefusedAtOnce() {
        ScalarType type = ColumnType.decimal(9, 2);
        BigInteger huge = BigInteger.ONE.shiftLeft(200_000_000);

        assertThat(Values.fit("1." + "0".repeat(900), type)).isEqualTo(new BigDecimal("1.00"));
        for (Object value : List.of("1." + "0".repeat(10_000_000), huge, new BigDecimal(huge, 2))) {
            assertThatIllegalArgumentException().isThrownBy(() -> Values.fit(value, type));
        }
    }

    /** JDK 17 prints 2e23 as 1.9999999999999998E23, and the JDK that Trino runs on does not. */
    @Test
    void aDoubleBecomesTheSameDecimalOnEveryJdk() {
        assertThat(Values.fit(Double.valueOf("2e23"), ColumnType.decimal(38, 0)))
                .isEqualTo(new BigDecimal("2e23").setScale(0));
        assertThat(Values.fit(12.34f, ColumnType.decimal(9, 6))).isEqualTo(new BigDecimal("12.340000"));
    }
}
