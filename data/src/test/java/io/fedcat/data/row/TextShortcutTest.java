package io.fedcat.data.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.ColumnType;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextShortcutTest {
    private static final String LETTERS = "0123456789012345678901234567890123456789+-.:eETZ af\u00e9";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        boolean | true
        int | -2147483648
        int | 2147483647
        long | 9223372036854775807
        long | -9223372036854775807
        float | -1.25e-3
        float | 3.4028235e38
        double | -0.01
        double | 1.7976931348623157e308
        decimal(9,2) | -9999999.99
        decimal(18,18) | 0.5
        decimal(19,2) | 99999999999999999.9
        decimal(38,18) | -12345678901234.5678
        date | 2024-02-29
        date | 0001-01-31
        time | 23:59:59.123456
        timestamp | 9999-12-31 23:59:59.9
        timestamptz | 0001-01-01T00:00:00Z
        timestamptz | 2027-03-30 16:30:00.25+01
        timestamptz | 9999-12-31T14:00:00-09:30
        string | a b
        uuid | 123e4567-e89b-12d3-A456-426614174000
        """)
    void whateverItTakesHasTheValueThatFittingGives(String typeName, String usual) {
        ColumnType type = ColumnType.parse(typeName);
        BatchColumn column = BatchColumn.of(type, 1);
        assertThat(TextShortcut.trySet(usual, type.kind(), column, 0)).isTrue();
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            StringBuilder text = new StringBuilder(usual);
            for (int changes = random.nextInt(4); changes > 0; changes--) {
                int at = random.nextInt(text.length() + 1);
                int letter = random.nextInt(LETTERS.length());
                text.replace(
                        at,
                        at + (random.nextInt(20) == 0 ? 9 : random.nextInt(2)),
                        LETTERS.substring(letter, letter + random.nextInt(2)));
            }
            if (TextShortcut.trySet(text.toString(), type.kind(), column, 0)) {
                assertThat(column.get(0)).as(text::toString).isEqualTo(Values.fit(text.toString(), type));
            }
        }
    }
}
