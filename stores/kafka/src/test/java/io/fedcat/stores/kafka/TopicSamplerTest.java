package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Projection;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.propose.LogSample;
import io.fedcat.stores.propose.Proposal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.message.BinaryMessageEncoder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicSamplerTest {
    private static final WriterSchemas NO_SCHEMAS = TestSchemas.of(Map.of());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"a": 1} ; {"a": 1.5} ; {"a": null, "b": true}           | a decimal(38,18), b boolean
            {"a": "2027-01-04"} ; {"b": "2027-01-04 16:30:00+01"}    | a date, b timestamptz
            {"a": "2027-01-04"} ; {"a": "soon"}                      | a string
            {"sentAt": 1799300001000, "seat": 1799300001000}         | sentAt timestamptz epoch_millis(sentAt), seat long
            {"ts": 1799300001} ; {"ts": 0}                           | ts long
            {"m": {"ts": 1799300001}}                                | m struct<ts: timestamptz> epoch_seconds(m)
            {"m": {"ts": 1799300001, "day": "2027-01-04"}}           | m struct<ts: long, day: date>
            {"a": [{"x": 1}, {"y": []}]} ; {"a": []}                 | a list<struct<x: long, y: list<string>>>
            {"a": {"en-GB": 1}} ; {"a": {"de": 2}}                   | a map<string, long>
            {"a": 1} ; {"a": 9007199254740993} ; {"a": 1.5}          | a decimal(38,18)
            {"ts": 1799300001} ; {"ts": 0} ; {"ts": 1799300001.5}    | ts decimal(38,18)
            {"ts": 1799300001000000001} ; {"ts": 0.5}                | ts decimal(38,18)
            {"a": 1} ; {"a": "one"}                                  | a string json_text(a)
            {"a": {"x": [1, "one"], "y": {}}}                        | a struct<x: string, y: string>
            {"a": 123456789012345678901, "b": 0.1234567890123456789} | a string json_text(a), b string json_text(b)
            {"a b": 1, "A.B": 2, "1st": 3, "record_key()": 4}        | a_b long a b, A_B_2 long A.B, _1st long 1st
            {"schema": {}, "payload": {"id": 1}}                     | id long payload.id
            {"a": 0.30000000000000004}                               | a string json_text(a)
            """)
    void jsonIsJudgedByItsValues(String records, String expected) {
        assertThat(columnsFor(NO_SCHEMAS, json(Stream.of(records.split(";"))))).isEqualTo(expected);
    }

    @Test
    void connectsSchemaTellsDecimalsFromStrings() {
        String record = """
                {"schema": {"type": "struct", "fields": [{"field": "w", "type": "double"},
                  {"field": "fee", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}]},
                 "payload": {"fee": "BNI=", "w": 0.5}}""";

        assertThat(columnsFor(NO_SCHEMAS, json(Stream.of(record))))
                .isEqualTo("fee decimal(38,2) debezium_decimal(payload.fee), w double payload.w");
    }

    @Test
    void aFormatAppliesInsideANestedValueOfAnyLength() {
        String record = "{\"a\": [" + "\"0000\", ".repeat(100_000) + "null]}";

        assertThat(read(NO_SCHEMAS, json(Stream.of(record)).get(0), "debezium_decimal(a)", "list<decimal(9,2)>"))
                .asString()
                .startsWith("[-29293.56, ");
    }

    @Test
    void anObjectWhoseKeysKeepChangingIsAMap() {
        Stream<String> records = IntStream.range(0, 300).mapToObj(i -> "{\"stock\": {\"sku" + i + "\": 1}}");

        assertThat(columnsFor(NO_SCHEMAS, json(records))).isEqualTo("stock map<string, long>");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ["null", "int"]                                                         | {"int": 1}         | v int
            ["int", "long"]                                                         | {"int": 1}         | v long
            ["int", "float"]                                                        | {"int": 1}         | v double
            ["int", "long", "double"]                                               | {"long": 1}        | v string json_text(v)
            ["float", "long"]                                                       | {"float": 0.5}     | v string json_text(v)
            ["int", "string"]                                                       | {"int": 1}         | v string json_text(v)
            ["null", "R"]                                                           | {"R": {"v": null}} | v string
            {"type": "long", "logicalType": "timestamp-millis"}                     | 1                  | v timestamptz
            {"type": "long", "logicalType": "local-timestamp-micros"}               | 1                  | v timestamp
            {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2} | "a"                | v decimal(9,2)
            {"type": "int", "connect.name": "io.debezium.time.Date"}                | 1                  | v date
            {"type": "enum", "name": "E", "symbols": ["A"]}                         | "A"                | v string
            {"type": "map", "values": {"type": "array", "items": "bytes"}}          | {"k": ["a"]}       | v map<string, list<binary>>
            """)
    void avroIsJudgedByItsSchema(String type, String value, String expected, @TempDir Path dir) throws IOException {
        String text =
                "{\"type\": \"record\", \"name\": \"R\", \"fields\": [{\"name\": \"v\", \"type\": " + type + "}]}";
        Files.writeString(dir.resolve("r.avsc"), text);
        Schema schema = new Schema.Parser().parse(text);
        Object record = new GenericDatumReader<>(schema)
                .read(null, DecoderFactory.get().jsonDecoder(schema, "{\"v\": " + value + "}"));
        byte[] bytes = new BinaryMessageEncoder<>(GenericData.get(), schema)
                .encode(record)
                .array();

        WriterSchemas schemas = TestSchemas.of(Map.of("avro.schema.directory", dir.toString()));
        assertThat(columnsFor(schemas, List.of(AvroRecordsTest.at(0, 0, bytes))))
                .isEqualTo(expected);
    }

    @Test
    void protobufIsJudgedByItsSchema() throws IOException {
        try (RecordedProducer producer = new RecordedProducer("protobuf-orders.json")) {
            assertThat(columnsFor(producer.schemas(), producer.records(), "count", "back"))
                    .isEqualTo("id long, note string, count int, status string,"
                            + " route struct<origin: string, stops: list<string>>,"
                            + " back struct<origin: string, stops: list<string>>, at timestamptz, weight double,"
                            + " tags map<string, int>, big decimal(20,0), seal binary, fee decimal(38,18), extra string,"
                            + " zero int, later string");
        }
    }

    @Test
    void aRecordThatNamesAJsonSchemaIsJudgedByItsValues() throws IOException {
        try (RecordedProducer producer = new RecordedProducer("json-schema-orders.json")) {
            assertThat(columnsFor(producer.schemas(), producer.records()))
                    .isEqualTo(
                            "id long, note string, at timestamptz, items list<struct<sku: string, price: decimal(38,18)>>");
            assertThat(producer.records())
                    .map(record -> read(producer.schemas(), record, "note", "string"))
                    .containsExactly("é", "é");
        }
    }

    @Test
    void badRecordsAreCountedButAMissingRegistryFails() {
        LogSample sample = sample(NO_SCHEMAS, json(Stream.of("[1]", "{\"a\": 1}", "{\"b\":")));

        assertThat(sample.valueFields()).containsOnlyKeys("a");
        assertThat(sample.bad()).isEqualTo(2);
        assertThat(sample.reason()).contains("expected a JSON object");
        assertThatThrownBy(() -> sample(NO_SCHEMAS, List.of(AvroRecordsTest.at(0, 0, new byte[6]))))
                .hasMessageContaining("schema.registry.url");
    }

    private static List<ConsumerRecord<byte[], byte[]>> json(Stream<String> records) {
        return records.map(record -> AvroRecordsTest.at(0, 0, record.getBytes(UTF_8)))
                .toList();
    }

    private static LogSample sample(WriterSchemas schemas, List<ConsumerRecord<byte[], byte[]>> records) {
        TopicSampler sampler = new TopicSampler(schemas);
        records.forEach(record -> sampler.add(new KafkaRecord.Consumed(record)));
        return sampler.result(1);
    }

    /** Each proposed column must take every record, and find a value in one unless it is named as unset. */
    private static String columnsFor(
            WriterSchemas schemas, List<ConsumerRecord<byte[], byte[]>> records, String... unset) {
        Proposal proposal = Proposal.of(sample(schemas, records));
        List<String> columns = new ArrayList<>();
        for (ColumnSpec column : proposal.columns()) {
            String field = proposal.mapping().getOrDefault(column.name(), column.name());
            if (field.startsWith("record_rest(")) {
                continue;
            }
            long values = records.stream()
                    .map(record -> read(schemas, record, field, column.type().toString()))
                    .filter(Objects::nonNull)
                    .count();
            assertThat(values == 0)
                    .as("no value in " + field)
                    .isEqualTo(List.of(unset).contains(field));
            columns.add(column.name() + " " + column.type() + " "
                    + proposal.mapping().getOrDefault(column.name(), ""));
        }
        return columns.stream().map(String::strip).collect(joining(", "));
    }

    static @Nullable Object read(
            WriterSchemas schemas, ConsumerRecord<byte[], byte[]> record, String field, String type) {
        Projection columns = Fixture.of(SourceKind.LOG, "kafka://broker/events")
                .add(3, "v", type)
                .map("v", field)
                .only("v");
        return AvroRecordsTest.decode(new RecordDecoder(columns, schemas), columns, record)
                .get(0);
    }
}
