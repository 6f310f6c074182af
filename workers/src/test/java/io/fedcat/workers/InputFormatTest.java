package io.fedcat.workers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.error.CatalogException;
import io.fedcat.workers.input.InputFormat;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFormatTest {
    @Test
    void csvTellsNullFromEmptyAndKeepsQuotedCommas() {
        List<Map<String, ?>> rows = read(InputFormat.CSV, "a,b,c\n,\"\",\"x,\ny\"\n\n");

        assertThat(rows).hasSize(1);
        assertThat(rows.get(0).get("a")).isNull();
        assertThat(rows.get(0).get("b")).isEqualTo("");
        assertThat(rows.get(0).get("c")).isEqualTo("x,\ny");
    }

    @Test
    void csvKeepsTheSpacesThatARowBeginsWith() {
        assertThat(read(InputFormat.CSV, "a,b\r\n  x, y\r\n\r\n ,z"))
                .containsExactly(Map.of("a", "  x", "b", " y"), Map.of("a", " ", "b", "z"));
    }

    @Test
    void aBlankLineIsANullIfThereIsOneColumn() {
        assertThat(read(InputFormat.CSV, "a\nx\n\ny\n"))
                .<Object>extracting(row -> row.get("a"))
                .containsExactly("x", null, "y");
    }

    @Test
    void anArrayInTheFirstLineDoesNotHideTheOthers() {
        assertThatThrownBy(() -> read(InputFormat.JSON_LINES, "[{}]\n[{}]\n{}")).hasMessageContaining("in line 1");
    }

    @Test
    void aShortCsvRowIsAnErrorThatNamesItsLine() {
        assertThatThrownBy(() -> read(InputFormat.CSV, "a,b\n1,2\n\n3\n4,5\n"))
                .hasMessageContaining("in line 4: expected 2 fields; found 1");
    }

    @Test
    void aJsonNumberKeepsAllItsDigits() {
        assertThat(read(InputFormat.JSON_LINES, "{\"a\": 0.12345678901234567890123}\n\n{}\n"))
                .containsExactly(Map.of("a", new BigDecimal("0.12345678901234567890123")), Map.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\": }", "null", "7", "{\"a\": 1, \"a\": 2}"})
    void badJsonIsAnErrorThatNamesItsLine(String line) {
        assertThatThrownBy(() -> read(InputFormat.JSON_LINES, "{}\n" + line + "\n{}"))
                .hasMessageContaining("in line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,b\n1,2,3\n", "a,b\n1\n", "a,a\n1,2\n", "a,\n1,2\n"})
    void csvThatWouldLoseOrShiftAValueIsAnError(String text) {
        assertThatThrownBy(() -> read(InputFormat.CSV, text)).isInstanceOf(CatalogException.class);
    }

    private static List<Map<String, ?>> read(InputFormat format, String text) {
        return format.rows(new ByteArrayInputStream(text.getBytes(UTF_8))).toList();
    }
}
