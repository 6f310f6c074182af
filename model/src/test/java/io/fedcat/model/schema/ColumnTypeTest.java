package io.fedcat.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTypeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TimestampTZ                              | timestamptz
            decimal( 9 , 2 )                         | decimal(9,2)
            LIST< Int >                              | list<int>
            map<string,decimal(9, 2)>                | map<string, decimal(9,2)>
            struct<Id:long,list:list<list<binary>>>  | struct<Id: long, list: list<list<binary>>>
            """)
    void aTypeReadsBackFromItsText(String typed, String printed) {
        ColumnType type = ColumnType.parse(typed);

        assertThat(type).hasToString(printed).isEqualTo(ColumnType.parse(printed));
    }

    @Test
    void everyNestedFieldHasAnIdOfItsOwnAndSiblingsGetTheirsFirst() {
        ColumnType type = ColumnType.parse("struct<stops: list<struct<at: time>>, tags: map<string, list<int>>>");

        assertThat(paths("", type))
                .containsExactly(
                        ".stops 1",
                        ".stops.element 3",
                        ".stops.element.at 4",
                        ".tags 2",
                        ".tags.key 5",
                        ".tags.value 6",
                        ".tags.value.element 7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            list<int               | expected '>' at character 9 of the type 'list<int'; found its end
            list<>                 | expected a type at character 6
            list<int>>             | expected the end at character 10
            list<integer>          | found 'integer'
            array<int>             | expected list, map or struct before '<'; found 'array'
            map<int>               | expected ',' at character 8
            map<list<int>, int>    | found 'list<int>'
            map<float, int>        | found keys of the type float
            struct<>               | expected a field's name at character 8
            struct<a int>          | expected ':' at character 10
            struct<1a: int>        | found '1a'
            struct<a: int, A: int> | found 'A' again
            """)
    void aMistakeIsNamed(String text, String message) {
        assertThatExceptionOfType(CatalogException.class)
                .isThrownBy(() -> ColumnType.parse(text))
                .withMessageContaining(message);
    }

    @Test
    void theDepthIsLimited() {
        assertThat(paths("", ColumnType.parse(lists(TypeText.MAX_DEPTH)))).hasSize(TypeText.MAX_DEPTH);
        assertThatExceptionOfType(CatalogException.class)
                .isThrownBy(() -> ColumnType.parse(lists(100_000)))
                .withMessageContaining("at most 32 levels");
    }

    @Test
    void aNestedColumnKeepsItsIdsInEveryEncodingAndWhenItGainsAField() {
        AtomicInteger ids = new AtomicInteger(40);
        NestedType type = (NestedType) ColumnType.parse("struct<a: list<struct<x: int>>, b: map<int, date>>")
                .numbered(ids::incrementAndGet);
        ColumnType wider = NestedType.withField(type, List.of("a", "y"), ColumnType.parse("list<int>"));
        Column column = new Column(7, "c", type.widenedTo(wider, ids::incrementAndGet), false);
        ByteWriter packed = new ByteWriter();
        Column.PACKING.write(packed, column);

        assertThat(type.widensTo(wider)).isTrue();
        assertThat(column.type()).hasToString("struct<a: list<struct<x: int, y: list<int>>>, b: map<int, date>>");
        assertThat(column.innerIds()).containsExactly(41, 43, 44, 47, 48, 42, 45, 46);
        assertThat(Column.PACKING.read(new ByteReader(packed.toArray()))).isEqualTo(column);
        assertThat(Json.read(Json.write(column), Column.class)).isEqualTo(column);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "struct<a: int>",
                "struct<b: int, a: int>",
                "struct<a: long, b: int>",
                "struct<A: int, b: int>",
                "map<int, int>",
                "int"
            })
    void aStructCanOnlyGainFieldsAtItsEnd(String other) {
        assertThat(ColumnType.parse("struct<a: int>").widensTo(ColumnType.parse(other)))
                .isFalse();
    }

    /** These bytes are on disks and on the wire. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean | 00
            int | 01
            long | 02
            float | 03
            double | 04
            decimal(38,7) | 052607
            date | 06
            time | 07
            timestamp | 08
            timestamptz | 09
            string | 0a
            uuid | 0b
            binary | 0c
            """)
    void aScalarKeepsItsEncodings(String type, String hex) {
        Column column = new Column(7, "a", ColumnType.parse(type), true);
        ByteWriter packed = new ByteWriter();
        Column.PACKING.write(packed, column);
        String json = "{\"id\":7,\"name\":\"a\",\"type\":\"%s\",\"key\":true}".formatted(type);

        assertThat(HexFormat.of().formatHex(packed.toArray())).isEqualTo("070161" + hex + "01");
        assertThat(Json.write(column)).asString(UTF_8).isEqualTo(json);
        assertThat(Json.read(json.getBytes(UTF_8), Column.class)).isEqualTo(column);
    }

    private static String lists(int depth) {
        return "list<".repeat(depth) + "int" + ">".repeat(depth);
    }

    private static List<String> paths(String parent, ColumnType type) {
        List<String> paths = new ArrayList<>();
        if (type instanceof NestedType nested) {
            for (NestedType.Child child : nested.children()) {
                paths.add(parent + "." + child.name() + " " + child.id());
                paths.addAll(paths(parent + "." + child.name(), child.type()));
            }
        }
        return paths;
    }
}
