package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.contract.Fixture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Avro's values, given as the bytes that a producer sends. A number is a zigzag varint, so 01 is -1 and 02 is 1. */
@SuppressWarnings("NullAway.Init") // JUnit fills the field.
class AvroValuesTest {
    private static final String ROUTE = """
            ["null", {"type": "record", "name": "Route", "fields": [
              {"name": "origin", "type": {"type": "map", "values": "long"}}]}]""";

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(textBlock = """
            long, timestamp-millis,       01,   timestamptz, 1969-12-31T23:59:59.999Z
            long, timestamp-micros,       01,   timestamptz, 1969-12-31T23:59:59.999999Z
            long, timestamp-nanos,        cf0f, timestamptz, 1969-12-31T23:59:59.999999Z
            long, timestamp-nanos,        d20f, timestamptz, 1970-01-01T00:00:00.000001Z
            long, local-timestamp-millis, 01,   timestamp,   1969-12-31T23:59:59.999
            long, local-timestamp-micros, 01,   timestamp,   1969-12-31T23:59:59.999999
            long, local-timestamp-nanos,  cf0f, timestamp,   1969-12-31T23:59:59.999999
            int,  time-millis,            02,   time,        00:00:00.001
            long, time-micros,            02,   time,        00:00:00.000001
            int,  date,                   01,   date,        1969-12-31
            """)
    void eachUnitIsHonoured(String avro, String logical, String hex, String column, String expected)
            throws IOException {
        assertThat(read(logical(avro, logical), hex, column, "v")).hasToString(expected);
    }

    /** The last is the text 1-1-1-1-1. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            long,   none,                   02,                   timestamptz
            long,   timestamp-millis,       02,                   timestamp
            long,   local-timestamp-millis, 02,                   timestamptz
            int,    time-millis,            01,                   time
            long,   none,                   8080808010,           int
            bytes,  big-decimal,            0afeffffff0f,         'decimal(9,2)'
            bytes,  big-decimal,            06020106,             'decimal(9,2)'
            string, none,                   02e1,                 string
            string, uuid,                   12312d312d312d312d31, uuid
            """)
    void aValueThatWouldChangeIsRefused(String avro, String logical, String hex, String column) {
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(logical(avro, logical), hex, column, "v"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"type":"int","connect.name":"io.debezium.time.Date"}            | 02 | date      | v | 1970-01-02
            {"type":"int","connect.name":"io.debezium.time.Date"}            | 02 | int       | v | 1
            {"type":"long","connect.name":"io.debezium.time.MicroTimestamp"} | 01 | timestamp | v | 1969-12-31T23:59:59.999999
            ["null",{"type":"long","connect.name":"io.debezium.time.NanoTime"}] | 02d00f | time | v | 00:00:00.000001
            {"type":"long","logicalType":"timestamp-millis","connect.name":"org.apache.kafka.connect.data.Timestamp"} | 02 | timestamp | v | 1970-01-01T00:00:00.001
            {"type":"record","name":"VariableScaleDecimal","namespace":"io.debezium.data","fields":[{"name":"scale","type":"int"},{"name":"value","type":"bytes"}]} | 020404d2 | decimal(9,2) | v | 123.40
            {"type":"string","logicalType":"uuid"} | 0261         | string      | v                | a
            "long"                                 | 02           | timestamptz | epoch_seconds(v) | 1970-01-01T00:00:01Z
            {"type":"array","items":"string"}      | 0402610222 00 | string     | v                | ["a", "\\""]
            {"type":"bytes","logicalType":"big-decimal"} | 08 0404d2 02 | decimal(9,2) | v | 123.40
            {"type":"array","items":["null",{"type":"bytes","logicalType":"big-decimal"}]} | 02 02 06 02ff 04 00 | list<decimal(9,2)> | v | [-0.01]
            {"type":"map","values":{"type":"enum","name":"E","symbols":["A","B"]}} | 02 0261 02 00 | map<string,string> | v | {a=B}
            {"type":"map","values":{"type":"enum","name":"E","symbols":["A","B"]}} | 02 0261 02 00 | string | v | {"a": "B"}
            {"type":"map","values":{"type":"enum","name":"E","symbols":["A","B"]}} | 02 0261 02 00 | string | v.a | B
            ["null",{"type":"map","values":["null","int",{"type":"enum","name":"E","symbols":["A","B"]}]}] | 02 02 0261 04 02 00 | map<string,string> | v | {a=B}
            "long"                                 | 02           | string      | json_text()      | {"v": 1}
            """)
    void aUsualEncodingFitsItsUsualColumn(String avro, String hex, String column, String field, String expected)
            throws IOException {
        assertThat(read(avro, hex.replace(" ", ""), column, field)).hasToString(expected);
    }

    @Test
    void aFieldWithDotsIsAPathThroughRecordsAndMaps() throws IOException {
        // The union's second branch, then a map of one entry, from "a.b" to 7.
        String route = "02" + "02" + "06612e62" + "0e" + "00";

        assertThat(read(ROUTE, route, "long", "v.origin.a.b")).isEqualTo(7L);
        assertThat(read(ROUTE, route, "long", "v.origin.a")).isNull();
        assertThat(read(ROUTE, "00", "long", "v.origin.a.b")).isNull();
    }

    /** An empty UUID, the time 24:00, and Latin-1. */
    @ParameterizedTest
    @CsvSource({"string, uuid, 00", "long, time-micros, 8080bbdd8305", "string, none, 02e9"})
    void aValueThatNoColumnReadsCannotFailARecord(String avro, String logical, String hex) throws IOException {
        assertThat(read(unreadAndId(logical(avro, logical)), hex + "0e", "long", "v.id"))
                .isEqualTo(7L);
    }

    /** The arrays have two blocks, of which the second gives its length in bytes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"type": "array", "items": "string"}                | 04 0261 00 01 04 0262 00
            {"type": "map", "values": ["null", "double"]}       | 02 0261 00 01 16 0262 02 0000000000000000 00
            {"type": "fixed", "name": "F", "size": 2}           | ffff
            {"type": "enum", "name": "E", "symbols": ["A","B"]} | 02
            ["null", "Two"]                                     | 02 00 02
            "float"                                             | 00000000
            "boolean"                                           | 01
            """)
    void aFieldOfAnyShapeIsPassedOver(String avro, String hex) throws IOException {
        assertThat(read(unreadAndId(avro), hex.replace(" ", "") + "0e", "long", "v.id"))
                .isEqualTo(7L);
    }

    /** A length of -1 would lead back to itself, and make the id -1. */
    @ParameterizedTest
    @CsvSource({"01", "7e0e", "80808080200e"})
    void aLengthThatLeavesTheRecordIsRefusedThoughNoColumnReadsIt(String hex) {
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(unreadAndId("\"string\""), hex, "long", "v.id"));
    }

    private static String unreadAndId(String unread) {
        return """
                {"type": "record", "name": "Two", "fields": [{"name": "unread", "type": %s}, {"name": "id", "type": "long"}]}""".formatted(unread);
    }

    private static String logical(String avro, String logical) {
        return "{\"type\": \"%s\", \"logicalType\": \"%s\"}".formatted(avro, logical);
    }

    /** Reads a record whose only field is {@code v} into a table's only column. */
    private @Nullable Object read(String avroType, String hex, String columnType, String field) throws IOException {
        String written = """
                {"type": "record", "name": "One", "fields": [{"name": "v", "type": %s}]}""".formatted(avroType);
        Files.writeString(dir.resolve("one.avsc"), written);
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        record.writeBytes(HexFormat.of().parseHex("c301"));
        long fingerprint = SchemaNormalization.parsingFingerprint64(new Schema.Parser().parse(written));
        record.writeBytes(HexFormat.of().parseHex(HexFormat.of().toHexDigits(Long.reverseBytes(fingerprint))));
        record.writeBytes(HexFormat.of().parseHex(hex));

        Table any = Fixture.of(SourceKind.LOG, "kafka://broker/events").table();
        Source log = any.sources().get(0).with(List.of(new Field(1, field, 1, true)), MarkChain.NONE);
        List<Column> columns = List.of(new Column(1, "value", ColumnType.parse(columnType), false));
        Table table = new Table(any.name(), any.id(), 1, new io.fedcat.model.schema.Schema(1, columns), List.of(log));
        WriterSchemas schemas = TestSchemas.of(Map.of("avro.schema.directory", dir.toString()));
        Projection projection = Projection.all(table, log);
        return AvroRecordsTest.decode(
                        new RecordDecoder(projection, schemas),
                        projection,
                        AvroRecordsTest.at(0, 0, record.toByteArray()))
                .get(0);
    }
}
