package io.fedcat.data.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MisfitException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRecordsTest {
    @ParameterizedTest
    @ValueSource(strings = {"{\"m.ts\":1,\"m\":{\"ts\":2}}", "{\"m\":{\"ts\":2},\"m.ts\":1}"})
    void aKeyGoesBeforeItsPathUnderAFormatToo(String record) {
        assertThat(decode(mapped("epoch_days(m.ts)", "date"), record).get(0)).hasToString("1970-01-02");
    }

    @Test
    void aWrittenNullIsNotReadFromAnotherColumnOnItsPath() {
        Projection columns = ofLog(
                MarkChain.NONE,
                List.of(new Field(1, "route", 1, true), new Field(2, "route.origin", 1, true)),
                column(1, "route", "map<string, string>", false),
                column(2, "origin", "string", false));

        assertThat(decode(columns, columns.json().encode(Arrays.asList(Map.of("origin", "Busan"), null)))
                        .get(1))
                .isNull();
    }

    @Test
    void readsAMapWithALongKey() {
        Projection columns = oneColumn("map<string, int>", false);
        Map<String, Integer> hits = Map.of("k".repeat(60_000), 1);

        assertThat(decode(columns, columns.json().encode(List.of(hits))).get(0)).isEqualTo(hits);
    }

    @Test
    void writesOnlyValuesThatEveryReaderTakes() {
        JsonRecords records = new JsonRecords(oneColumn("string", false));
        String longest = "x".repeat(20_000_000);

        byte[] record = records.encode(List.of(longest));

        assertThat(longest.equals(decode(oneColumn("string", false), record).get(0)))
                .isTrue();
        assertThatExceptionOfType(CatalogException.class).isThrownBy(() -> records.encode(List.of(longest + "x")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "x", "xx", "xxx"})
    void readsCharactersThatLieAcrossThePiecesOfALongRecord(String shift) {
        String text = shift + Character.toString(0x1F600).repeat(50_000);

        Row row = decode(oneColumn("string", false), "{\"v\":\"" + text + "\"}");

        assertThat(row.get(0)).isEqualTo(text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean      | "true"                             | true
            long         | "9007199254740993"                 | 9007199254740993
            float        | 1.00000017881393432617187499       | 1.0000001
            double       | 7                                  | 7.0
            double       | -0.0                               | -0.0
            decimal(4,2) | 1.5000                             | 1.50
            decimal(2,2) | 0e99                               | 0.00
            time         | "16:30:00.123456789"               | 16:30:00.123456
            timestamp    | "2027-01-04 16:30:00"              | 2027-01-04T16:30
            timestamptz  | "2027-01-04T16:30:00+01:00"        | 2027-01-04T15:30:00Z
            timestamptz  | "2027-01-04T16:30-03:30"           | 2027-01-04T20:00:00Z
            timestamptz  | "2028-02-29T23:59:59.9999999Z"     | 2028-02-29T23:59:59.999999Z
            """)
    void reads(String type, String json, String expected) {
        Row row = decode(oneColumn(type, false), "{\"v\":" + json + "}");

        assertThat(Values.text(Objects.requireNonNull(row.get(0)))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean      | 1
            boolean      | "yes"
            int          | 2147483648
            int          | 1.5
            long         | 9223372036854775808
            float        | 1e39
            double       | 1e309
            double       | true
            decimal(4,2) | 1.005
            decimal(4,2) | 100
            decimal(4,2) | 1e999999999
            decimal(4,2) | 1e-999999999
            date         | "+10000-01-01"
            date         | "+02028-02-29"
            date         | "2027-02-29"
            timestamp    | "2027-01-04T16:30:00Z"
            timestamptz  | "2027-01-04T16:30:00"
            timestamptz  | "2027-01-04T24:00:00Z"
            timestamptz  | "0000-01-04T16:30:00Z"
            timestamptz  | "2027-02-29T16:30:00Z"
            timestamptz  | "2027-01-04T16:30:00Z and more"
            timestamptz  | "2027-01-04T16:30:00+01:00 and more"
            timestamptz  | ""
            timestamp    | "2027-01-04T16:30:00.5 and more"
            timestamp    | "2027-01-04T16:3"
            timestamp    | "2027"
            timestamptz  | 1799080200
            string       | 7
            long         | {"nested":1}
            string       | "half \\ud83d of a pair"
            uuid         | "1-1-1-1-1"
            binary       | "not base64"
            binary       | "QR=="
            uuid         | "123e456-7e89b-12d3-a456-426614174000"
            uuid         | "+23e4567-e89b-12d3-a456-426614174000"
            uuid         | "١23e4567-e89b-12d3-a456-426614174000"
            double       | "5d"
            float        | "5f"
            double       | "0x1p3"
            double       | " 5"
            double       | "-NaN"
            long         | "١٢"
            decimal(4,2) | "１２"
            date         | "٢٠٢٧-01-04"
            timestamptz  | "2027-01-04T16:30:6٠Z"
            timestamptz  | "2016-12-31T23:59:60Z"
            timestamp    | "2027-01-04"
            long         | 1,"v":2
            long         | null,"v":2
            """)
    void refusesRatherThanChanges(String type, String json) {
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> decode(oneColumn(type, false), "{\"v\":" + json + "}"))
                .withMessageContainingAll("position 9 of lane 2 of 'log'", "column 'value'", "expected " + type);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "7", "[{\"v\":1}]", "{\"v\":1", "{\"v\":1}{\"v\":2}", "{}", "{\"v\":null}"})
    void refusesWhatIsNotOneObjectWithAKey(String record) {
        assertThatExceptionOfType(MisfitException.class).isThrownBy(() -> decode(oneColumn("int", true), record));
    }

    /** An overlong slash, a surrogate pair in two halves, a code point beyond Unicode, and Latin-1. */
    @ParameterizedTest
    @ValueSource(strings = {"c0af", "e080af", "eda0bdedb880", "f4908080", "e1"})
    void refusesBytesThatAreNotUtf8(String hex) {
        String text = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
        byte[] record = ("{\"v\":\"" + text + "\"}").getBytes(ISO_8859_1);

        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> decode(oneColumn("string", false), record))
                .withMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"route":{"stops":[{"port":9}],"origin":{"port":1}},"port":8}  | 1
            {"route":{"origin.port":2}}                                    | 2
            {"route.origin.port":3}                                        | 3
            {"route":{"origin":{"port":1}},"route.origin.port":4}          | 4
            {"route.origin.port":null,"route":{"origin":{"port":1}}}       |
            {"route":{"origin":null},"origin":{"port":9}}                  |
            {"route":[{"origin":{"port":9}}]}                              |
            """)
    void aFieldWithDotsIsAKeyOfThatNameOrElseAPath(String record, @Nullable Long expected) {
        Column port = column(1, "port", "long", false);
        Projection columns = ofLog(MarkChain.NONE, List.of(new Field(1, "route.origin.port", 1, true)), port);

        assertThat(decode(columns, record).get(0)).isEqualTo(expected);
    }

    @Test
    void eachColumnStartsAtItsMark() {
        MarkChain marks = MarkChain.NONE
                .plus(List.of(1), LaneVector.of(99, 99))
                .plus(List.of(2), LaneVector.of(99, 99, 9))
                .plus(List.of(3), LaneVector.of(99, 99, 10));
        Projection columns = ofLog(
                marks, column(1, "a", "long", false), column(2, "b", "double", false), column(3, "c", "string", false));

        assertThat(decode(columns, "{\"a\":5,\"b\":5,\"c\":5}").values()).containsExactly(5L, 5.0, null);
        @Nullable Object[] inAnotherLane = {5L, 5L, "5"};
        columns.fit(1, 98, inAnotherLane);
        assertThat(inAnotherLane).containsOnlyNulls();
    }

    /** Some values go into the batch while their record is still being read. */
    @Test
    void aValueThatIsInTheBatchAlreadyIsStillHiddenOrReplaced() {
        Projection columns = ofLog(
                MarkChain.NONE.plus(List.of(1, 2), LaneVector.of(0, 0, 1)),
                column(1, "a", "long", false),
                column(2, "b", "string", false),
                column(3, "c", "int", false));
        Batch.Builder batch = Batch.Builder.of(columns.types(), 9, 1 << 20);
        List<String> records = List.of(
                "{'a':1,'b':'before the mark','c':1}",
                "{'a':2,'b':'fails later','c':'two'}",
                "{'b':'half é ASCII'}",
                "{'a':4,'b':'twice','b':'twice'}",
                "{'a':-9223372036854775808,'c':5,'fedcat:ingest':'" + Stamp.prefix(CatalogId.NONE, 1) + "2/1/x'}");
        List<Long> misfits = new ArrayList<>();
        for (int position = 0; position < records.size(); position++) {
            byte[] record = records.get(position).replace('\'', '"').getBytes(UTF_8);
            try {
                columns.json().decode(2, position, record, 0, record.length, batch);
            } catch (MisfitException e) {
                misfits.add(e.position());
            }
        }

        Batch decoded = batch.build();
        assertThat(misfits).containsExactly(1L, 3L);
        assertThat(IntStream.range(0, decoded.size()).mapToObj(decoded::row))
                .containsExactly(
                        Row.of(new Origin("log", 2, 0), 0, null, null, 1),
                        Row.of(new Origin("log", 2, 2), 2, null, "half é ASCII", null),
                        Row.of(new Origin("log", 2, 4), 4, Long.MIN_VALUE, null, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            epoch_seconds(v)     | timestamptz   | 1799300001                  | 2027-01-07T05:33:21Z
            epoch_seconds(v)     | timestamptz   | 1799300001.1234569          | 2027-01-07T05:33:21.123456Z
            epoch_millis(v)      | timestamptz   | "1799300001000"             | 2027-01-07T05:33:21Z
            epoch_millis(v)      | timestamptz   | 1.799300001E12              | 2027-01-07T05:33:21Z
            epoch_millis(v)      | timestamptz   | "2027-01-07T05:33:21Z"      | 2027-01-07T05:33:21Z
            epoch_millis(v.a.b)  | timestamp     | {"a": {"b": -1}}            | 1969-12-31T23:59:59.999
            epoch_micros(v)      | time          | 59400000001                 | 16:30:00.000001
            epoch_nanos(v)       | timestamptz   | -1                          | 1969-12-31T23:59:59.999999Z
            epoch_days(v)        | date          | 20825                       | 2027-01-07
            epoch_millis(v)      | date          | 86400000                    | 1970-01-02
            epoch_millis(v)      | date          | null                        | null
            in_utc(v)            | timestamptz   | "2027-01-07 05:33:21"       | 2027-01-07T05:33:21Z
            in_utc(v)            | timestamptz   | "2027-01-07 05:33:21+01"    | 2027-01-07T04:33:21Z
            v                    | timestamptz   | "2027-01-07 05:33:21.5-03"  | 2027-01-07T08:33:21.500Z
            v                    | timestamptz   | "2027-01-07 05:33:21 +0530" | 2027-01-07T00:03:21Z
            v                    | timestamptz   | "2027-01-07 05:33:21 UTC"   | 2027-01-07T05:33:21Z
            debezium_decimal(v)  | decimal(10,2) | "BNI="                      | 12.34
            debezium_decimal(v)  | decimal(10,2) | "+y4="                      | -12.34
            debezium_decimal(v)  | decimal(10,2) | {"scale":1,"value":"BNI="}  | 123.40
            debezium_decimal(v)  | decimal(10,2) | 12.3                        | 12.30
            v                    | string        | { "é": [1.50, "}"] }        | { "é": [1.50, "}"] }
            v.a                  | string        | {"a": [{}, null]}           | [{}, null]
            json_text(v)         | string        | "a\\"b"                      | "a\\"b"
            json_text(v)         | string        | 1.50                        | 1.50
            json_text()          | string        | 7                           | {"é":0, "v": 7}
            record_key()         | string        | 7                           | null
            """)
    void readsAValueAsItsFieldSays(String field, String type, String json, String expected) {
        assertThat(String.valueOf(decode(mapped(field, type), "{\"é\":0, \"v\": %s}".formatted(json))
                        .get(0)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v                   | timestamptz   | 1799300001000    | epoch_millis(v)
            v                   | decimal(10,2) | "BNI="           | debezium_decimal(v)
            epoch_seconds(v)    | timestamptz   | 1799300001000    | expected timestamptz
            epoch_seconds(v)    | timestamptz   | 1e999999999      | expected timestamptz
            epoch_millis(v)     | date          | 1799300001000    | as epoch_millis
            epoch_millis(v)     | time          | 86400000         | as epoch_millis
            debezium_decimal(v) | decimal(3,2)  | "BNI="           | expected decimal(3,2)
            debezium_decimal(v) | decimal(10,2) | "12.34"          | 12.34
            """)
    void refusesAValueThatItsFieldDoesNotExplain(String field, String type, String json, String hint) {
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> decode(mapped(field, type), "{\"v\": %s}".formatted(json)))
                .withMessageContaining(hint);
    }

    @Test
    void severalColumnsReadOnePlaceAndAnIngestsRecordReadsBack() {
        List<String> names = List.of("p.t", "epoch_millis(p.t)", "p", "record_header(trace)");
        List<String> types = List.of("long", "timestamptz", "string", "string");
        Projection columns = ofLog(
                MarkChain.NONE,
                IntStream.range(0, 4)
                        .mapToObj(i -> new Field(i + 1, names.get(i), 1, true))
                        .toList(),
                IntStream.range(0, 4)
                        .mapToObj(i -> column(i + 1, "c" + i, types.get(i), false))
                        .toArray(Column[]::new));
        List<Object> ingested = List.of(1L, Instant.ofEpochMilli(2), "no JSON", "abc");

        assertThat(decode(columns, "\uFEFF{\"p\": {\"t\": 5}}").values())
                .isEqualTo(Arrays.asList(5L, Instant.ofEpochMilli(5), "{\"t\": 5}", null));
        assertThat(decode(columns, columns.json().encode(ingested)).values()).isEqualTo(ingested);
        List<Object> withoutTheTime = Arrays.asList(1L, null, null, null);
        assertThat(decode(columns, columns.json().encode(withoutTheTime)).values())
                .isEqualTo(withoutTheTime);
    }

    private static Projection mapped(String field, String type) {
        return ofLog(MarkChain.NONE, List.of(new Field(1, field, 1, true)), column(1, "value", type, false));
    }

    private static Row decode(Projection columns, String record) {
        return decode(columns, record.getBytes(UTF_8));
    }

    private static Row decode(Projection columns, byte[] record) {
        Batch.Builder batch = Batch.Builder.of(columns.types(), 1, 0);
        byte[] amongOthers = new byte[record.length + 5];
        System.arraycopy(record, 0, amongOthers, 3, record.length);
        columns.json().decode(2, 9, amongOthers, 3, record.length, batch);
        return batch.build().row(0);
    }

    private static Projection oneColumn(String type, boolean key) {
        return ofLog(MarkChain.NONE, column(1, "value", type, key));
    }

    private static Column column(int id, String name, String type, boolean key) {
        return new Column(id, name, ColumnType.parse(type), key);
    }

    /** A column's key in the records is the first letter of its name. */
    private static Projection ofLog(MarkChain marks, Column... columns) {
        List<Field> fields = Stream.of(columns)
                .map(column -> new Field(column.id(), column.name().substring(0, 1), 1, false))
                .toList();
        return ofLog(marks, fields, columns);
    }

    private static Projection ofLog(MarkChain marks, List<Field> fields, Column... columns) {
        Source log = new Source("log", SourceKind.LOG, "/log", 0, fields, LaneBounds.NONE, marks);
        return Projection.all(
                new Table(TableName.parse("a.b"), 1, 1, new Schema(1, List.of(columns)), List.of(log)), log);
    }
}
