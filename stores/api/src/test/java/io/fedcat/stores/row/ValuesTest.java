package io.fedcat.stores.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
    /** Ingest and corrections read JSON's numbers as decimals. */
    @ParameterizedTest
    @ValueSource(strings = {"float", "double"})
    void onlyAnInfinityBecomesOne(String name) {
        ColumnType type = ColumnType.parse(name);

        assertThatIllegalArgumentException().isThrownBy(() -> Values.fit(new BigDecimal("1e400"), type));
        assertThat(Values.fit(Double.NEGATIVE_INFINITY, type)).hasToString("-Infinity");
    }
}
