package io.fedcat.data.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            struct<a: int, b: list<float>>  | {"x": 1, "x": [], "b": [-0, "NaN", null]} | {"a":null,"b":[-0.0,"NaN",null]}
            map<int, string>                | {"2": {"a": [1 ]}, "1": "{"}              | {"2":"{\\"a\\": [1 ]}","1":"{"}
            map<date, decimal(3,2)>         | [{"key": "2027-01-04", "value": 1.5}]     | {"2027-01-04":1.50}
            list<list<time>>                | [[], null, ["16:30:00.123456789"]]        | [[],null,["16:30:00.123456"]]
            """)
    void aRecordsValueIsFittedAndReadsTheSameFromItsText(String type, String given, String text) {
        Object value = Values.fitStored(given, ColumnType.parse(type));

        assertThat(Values.text(value)).isEqualTo(text);
        assertThat(Values.fit(text, ColumnType.parse(type))).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            list<struct<n: int>> | [{}, {"n": "x"}]   | at [1].n, expected int; found 'x'
            struct<n: int>       | {"m": 1}           | found 'm'
            struct<n: int>       | {"n": 1, "n": 2}   | under the key 'n'; found two
            map<string, int>     | {"n": 1, "n": 1}   | under the key 'n'; found two
            map<int, int>        | {"1": 1, "01": 2}  | found '1' again
            map<int, int>        | [{"value": 1}]     | expected map<int, int>
            list<int>            | {"a": 1}           | expected list<int>
            list<int>            | [1] [2]            | expected list<int>
            list<int>            | [1,                | as JSON
            """)
    void whatWouldLoseAValueIsRefused(String type, String given, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Values.fit(given, ColumnType.parse(type)))
                .withMessageContaining(message);
    }

    @Test
    void aFormatAppliesToEachValueOfItsKind() {
        ColumnType type = ColumnType.parse("list<struct<at: timestamptz, n: long>>");

        assertThat(Values.text(new Encoded("[{\"at\": 1000, \"n\": 1000}]", LogField.Format.EPOCH_MILLIS).decode(type)))
                .isEqualTo("[{\"at\":\"1970-01-01T00:00:01Z\",\"n\":1000}]");
    }

    @Test
    void aBatchKeepsTheLastValueOfARowThatIsSetAgainAndTheRowsThatPassAFilter() {
        ColumnType type = ColumnType.parse("list<list<string>>");
        Batch.Builder batch = Batch.Builder.of(List.of(type), 100, Long.MAX_VALUE);
        for (int row = 0; row < 100; row++) {
            batch.column(0).set(row, List.of(List.of("of a record"), List.of("that", "failed")));
            batch.add(Row.of(Origin.UNKNOWN, row, row % 2 == 0 ? null : List.of(List.of("r" + row))));
        }

        Batch some = batch.build().filter(row -> row % 33 == 0);

        assertThat(IntStream.range(0, some.size()).mapToObj(some.column(0)::get))
                .containsExactly(null, List.of(List.of("r33")), null, List.of(List.of("r99")));
    }
}
