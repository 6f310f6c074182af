package io.fedcat.workers.edit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.input.InputFormat;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean     | "t"                              | true
            boolean     | "FALSE"                          | false
            long        | " 7 "                            | 7
            long        | 7.0                              | 7
            timestamptz | "1900-01-01 05:21:10+05:21:10"   | 1900-01-01T00:00:00Z
            timestamptz | "2026-03-04 10:15:00+00"         | 2026-03-04T10:15:00Z
            timestamptz | "2026-03-04T10:15:00.5-0330"     | 2026-03-04T13:45:00.500Z
            timestamptz | "2026-03-04 10:15:00 UTC"        | 2026-03-04T10:15:00Z
            timestamptz | "2026-03-04T10:15:00+01:00"      | 2026-03-04T09:15:00Z
            binary      | "\\\\x6162"                      | YWI=
            string      | "\\\\x6162"                      | \\x6162
            string      | {"berth": 7.50, "of": [null]}    | {"berth":7.50,"of":[null]}
            """)
    void theSpellingsOfUsualExportsAreTaken(String type, String json, String expected) {
        assertThat(Values.text(fit(type, json))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            timestamptz | "2026-03-04 10:15:00" | with an offset
            timestamptz | "2026-03-04"          | with an offset
            date        | "01/02/2024"          | 2027-01-31
            double      | "1,234"               | decimal point
            long        | {"a": 1}              | expected long
            """)
    void oneWithTwoMeaningsIsRefusedWithWhatToWrite(String type, String json, String advice) {
        assertThatThrownBy(() -> fit(type, json)).hasMessageContainingAll("column 'v'", advice);
    }

    /** A search of the columns for each value would take ten billion steps. */
    @Test
    @Timeout(60)
    void aValueCostsNoMoreInAWideTable() {
        List<Column> columns = IntStream.rangeClosed(1, 2000)
                .mapToObj(id -> new Column(id, "c" + id, ScalarType.parse("long"), false))
                .toList();
        Map<String, Long> row =
                columns.stream().collect(Collectors.toMap(column -> "C" + column.id(), column -> (long) column.id()));
        ColumnValues values = new ColumnValues(new Schema(1, columns));

        for (int i = 0; i < 2500; i++) {
            assertThat(values.row(row).get(1999)).isEqualTo(2000L);
        }
    }

    private static Object fit(String type, String json) {
        byte[] line = "{\"v\": %s}".formatted(json).getBytes(UTF_8);
        Map<String, ?> row = InputFormat.JSON_LINES
                .rows(new ByteArrayInputStream(line))
                .toList()
                .get(0);
        Schema schema = new Schema(1, List.of(new Column(1, "v", ScalarType.parse(type), false)));
        return Objects.requireNonNull(new ColumnValues(schema).row(row).get(0));
    }
}
