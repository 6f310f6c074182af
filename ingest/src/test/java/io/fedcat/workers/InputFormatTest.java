package io.fedcat.workers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Values;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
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
    void aBlankLineCanBeANullIfThereIsOneColumn() {
        String text = "a\nx\n\ny\n";
        assertThatThrownBy(() -> read(InputFormat.CSV, text)).hasMessageContainingAll("in line 3", "--empty-rows");
        assertThat(InputFormat.CSV.rows(
                        new ByteArrayInputStream(text.getBytes(UTF_8)),
                        new CsvReading(
                                CsvRecords.EmptyRows.KEEP, DateOrder.UNKNOWN, new Schema(0, List.of()), List.of())))
                .<Object>extracting(row -> row.get("a"))
                .containsExactly("x", null, "y");
    }

    @Test
    void csvMayHaveSpacesAroundItsNamesAndLinesOfSpaces() {
        assertThat(read(InputFormat.CSV, "a, b \n1,2\n  \n")).containsExactly(Map.of("a", "1", "b", "2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a;b\n1;2\n", "a\tb\n1\t2\n"})
    void csvMayHaveAnotherSeparator(String text) {
        assertThat(read(InputFormat.CSV, text)).containsExactly(Map.of("a", "1", "b", "2"));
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

    @ParameterizedTest
    @ValueSource(strings = {"-0.0", "-0", "-0e5"})
    void aJsonZeroKeepsItsSign(String zero) {
        Object value = requireNonNull(
                read(InputFormat.JSON_LINES, "{\"a\": " + zero + "}").get(0).get("a"));

        assertThat(Values.fit(value, ScalarType.parse("double"))).hasToString("-0.0");
        assertThat(Values.fit(value, ScalarType.parse("long"))).isEqualTo(0L);
        assertThat(Values.fit(value, ScalarType.parse("decimal(2,1)"))).hasToString("0.0");
    }

    /** Each is given as Latin-1: an overlong slash, half of a surrogate pair, and a file that really is Latin-1. */
    @ParameterizedTest
    @ValueSource(strings = {"\300\257", "\355\240\275", "M\341laga"})
    void inputThatIsNotUtf8IsAnError(String text) {
        Map.of(InputFormat.CSV, "a\n%s\n", InputFormat.JSON_LINES, "{\"a\": \"%s\"}")
                .forEach((format, form) -> {
                    byte[] input = form.replace("%s", text).getBytes(ISO_8859_1);
                    assertThatThrownBy(() ->
                                    format.rows(new ByteArrayInputStream(input)).toList())
                            .isInstanceOf(CatalogException.class)
                            .hasMessageContaining("UTF-8");
                });
    }

    @Test
    void aByteOrderMarkIsSkipped() {
        assertThat(read(InputFormat.CSV, "\uFEFFa\nx")).containsExactly(Map.of("a", "x"));
        assertThat(read(InputFormat.JSON_LINES, "\uFEFF{\"a\": \"x\"}")).containsExactly(Map.of("a", "x"));
    }

    private static List<Map<String, ?>> read(InputFormat format, String text) {
        return format.rows(new ByteArrayInputStream(text.getBytes(UTF_8))).toList();
    }
}
