package io.fedcat.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlTest {
    private static final String TABLE = """
            table: a.b
            columns: [{name: id, type: long, key: true}]
            sources: [{name: log, kind: log, lanes: 16, location: here}]
            """;

    @Test
    void anAliasIsItsAnchorsValue() {
        assertThat(table("""
                table: a.b
                columns: [{name: &p port, type: string}]
                sources:
                  - {name: log, kind: log, lanes: &n 4, location: &disk /data, mapping: &m {*p : *p }}
                  - {name: rows, kind: rows, lanes: *n , location: *disk , mapping: *m }
                """)).isEqualTo(table("""
                table: a.b
                columns: [{name: port, type: string}]
                sources:
                  - {name: log, kind: log, lanes: 4, location: /data, mapping: {port: port}}
                  - {name: rows, kind: rows, lanes: 4, location: /data, mapping: {port: port}}
                """));
    }

    @Test
    void aTypeThatACommaCutsInTwoIsRefusedWithItsCause() {
        assertThatThrownBy(() -> table(TABLE.replace("long", "decimal(10,2)")))
                .hasMessageContainingAll("line 2", "Quote");
    }

    @Test
    void aMergeKeyAddsWhatTheObjectLacksAndTheFirstMergedObjectWins() {
        assertThat(table("""
                table: a.b
                columns: [&a {name: a, type: int}, &b {name: b, <<: {type: long, key: true}}, {<<: [*a , *b ], name: c}]
                sources: []
                """)).isEqualTo(table("""
                table: a.b
                columns: [{name: a, type: int}, {name: b, type: long, key: true}, {name: c, type: int, key: true}]
                sources: []
                """));
    }

    /** An edit's keys are buffered until its type is known, which once turned them into numbers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "no",
                "On",
                "TRUE",
                "true",
                "010",
                "08",
                "1e3",
                "1.10",
                "1.5",
                "0x1F",
                "1_000",
                "+1",
                "-0",
                "12:30",
                "7",
                ".inf",
                "._",
                "2027-01-08",
                "123456789012345678901234567890"
            })
    void whereAStringBelongsAScalarIsItsText(String text) {
        assertThat(table(TABLE.replace("here", text))).isEqualTo(table(TABLE.replace("here", "'" + text + "'")));
        String edit = "{column: a, source: log, field: %s, op: remap}";
        assertThat(read(edit.formatted(text), SchemaEdit.class))
                .isEqualTo(read(edit.formatted("'" + text + "'"), SchemaEdit.class));
    }

    @ParameterizedTest
    @CsvSource({"16, 0x10", "16, 1_6", "16, +16", "true, True", "true, yes", "here, !!str here"})
    void otherSpellingsAreTheSameValue(String usual, String other) {
        assertThat(table(TABLE.replace(usual, other))).isEqualTo(table(TABLE));
    }

    @Test
    void aFileAsEditorsSaveItReadsLikeACleanOne() {
        assertThat(table("\uFEFF---\r\n" + TABLE.replace("\n", "\r\n") + "---\r\n# no more\r\n"))
                .isEqualTo(table(TABLE));
        String json = new String(Json.write(table(TABLE)), UTF_8);
        assertThat(table(json.replace(",", ",\n  "))).isEqualTo(table(TABLE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            16   | 010                  | lanes: expected a 32-bit integer; found the string '010'
            16   | 1:30                 | lanes: expected a 32-bit integer; found the string '1:30'
            16   | 4294967312           | lanes: expected a 32-bit integer; found 4294967312
            16   | 0x100000010          | lanes: expected a 32-bit integer; found 0x100000010
            16   | 1e3                  | lanes: expected a 32-bit integer; found 1e3
            16   | 16, lanes: 4         | in line 3: expected each key once; found 'lanes' again
            16   | 16, <<: {}, lanes: 4 | in line 3: expected each key once; found 'lanes' again
            here | *nowhere             | found undefined alias nowhere
            here | !env HOME            | found the tag '!env'
            here | !!binary aGVyZQ==    | found the tag
            here | &self [*self ]       | found aliases that stand for more
            here | x, <<: 1             | line 3
            here | &m {<<: *m }         | line 3
            """)
    void whatCouldBeReadInTwoWaysIsRefused(String usual, String other, String message) {
        assertRefused(TABLE.replace(usual, other + " "), message);
    }

    @Test
    void aSecondDocumentIsRefused() {
        assertRefused(TABLE + "---\n" + TABLE, "in line 5: expected one object; found more after it");
    }

    @Test
    void aliasesThatStandForBillionsOfValuesAreRefused() {
        assertRefused(
                IntStream.range(0, 40)
                        .mapToObj(i -> "k%s: &a%s [*a%s , *a%s ]\n".formatted(i, i + 1, i, i))
                        .collect(Collectors.joining("", "k: &a0 x\n", "")),
                "found aliases that stand for more");
    }

    private static void assertRefused(String yaml, String message) {
        assertThatExceptionOfType(CatalogException.class)
                .isThrownBy(() -> table(yaml))
                .withMessageContaining(message);
    }

    record Definition(String table, List<ColumnSpec> columns, List<SourceSpec> sources) {}

    private static Definition table(String yaml) {
        return read(yaml, Definition.class);
    }

    private static <T> T read(String yaml, Class<T> type) {
        return Yaml.read(yaml.getBytes(UTF_8), type);
    }
}
