package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Values;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which schema a record is read under. The registry is a stand-in. */
class RecordDecoderTest {
    private static final Fixture EVENTS = Fixture.of(SourceKind.LOG, "kafka://broker/events");
    private static final UUID GUID = UUID.fromString("123e4567-e89b-12d3-a456-426614174000");

    private static final String MEANT = """
            {"type": "record", "name": "Meant", "fields": [
              {"name": "a", "type": ["null", "long"]}, {"name": "b", "type": ["null", "long"]},
              {"name": "c", "type": ["null", "long"]}, {"name": "d", "type": ["null", "long"]},
              {"name": "id", "type": ["null", "long"]}]}""";

    private static final String OTHER = """
            {"type": "record", "name": "Other", "fields": [{"name": "id", "type": "long"}]}""";

    /** Four nulls and the id 40 under {@link #MEANT}, which also look like the name of {@link #OTHER} and a record of it. */
    private static final byte[] NULLS_FIRST = {0, 0, 0, 0, 2, 80};

    private static final byte[] JSON = "{\"id\": 40}".getBytes(UTF_8);
    private static final List<Object> ROW = Arrays.asList(40L, null);

    private HttpServer registry;

    @BeforeEach
    void start() throws IOException {
        registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        register("/schemas/guids/" + GUID, Map.of("schema", MEANT));
        register("/schemas/ids/1", Map.of("schema", MEANT, "schemaType", "AVRO"));
        register("/schemas/ids/2", Map.of("schema", OTHER.replace("\"id\"", "\"x\"")));
        register("/schemas/ids/3", Map.of("schema", OTHER));
        register("/schemas/ids/4", Map.of("schema", "{\"type\": \"object\"}", "schemaType", "JSON"));
        register("/schemas/ids/5", Map.of("schema", "syntax = \"proto3\";", "schemaType", "PROTOBUF"));
        register("/schemas/ids/6", Map.of("schema", "\"long\""));
        RecordedProducer.answer(registry, "/", 404, RecordedProducer.UNKNOWN_SCHEMA);
        registry.start();
    }

    @AfterEach
    void stop() {
        registry.stop(0);
    }

    @Test
    void aHeaderNamesTheSchemaWhateverTheValueBeginsWith() {
        assertThat(read(NULLS_FIRST, guid())).isEqualTo(ROW);
        assertThat(read(NULLS_FIRST, id(1))).isEqualTo(ROW);
        assertThat(read(new byte[] {2, 2, 0, 0, 0, 2, 80}, guid())).isEqualTo(ROW);
        assertThat(read(new byte[] {'{'}, id(3))).isEqualTo(Arrays.asList(-62L, null));
    }

    @Test
    void theLastHeaderIsTheWritersAndTheOthersWerePassedOn() {
        assertThat(read(NULLS_FIRST, id(2), guid())).isEqualTo(ROW);
    }

    @Test
    void aGuidMayStandBeforeTheValue() {
        assertThat(read(join(guid(), NULLS_FIRST))).isEqualTo(ROW);
    }

    @Test
    void theRegistrySaysWhichFormatARecordIsIn() {
        assertThat(read(JSON, id(4))).isEqualTo(ROW);
        assertThat(read(join(id(4), JSON))).isEqualTo(ROW);
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> read(NULLS_FIRST, join(id(5), new byte[] {0})))
                .withMessageContaining("in the format 'serialized'");
    }

    @Test
    void aValueThatIsNoRecordIsNoRowOfNulls() {
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(new byte[] {2}, id(6)))
                .withMessageContaining("found a value of the type long");
    }

    @Test
    void aHeaderThatNamesNoKnownSchemaIsNotPassedOver() {
        byte[] sound = join(id(1), NULLS_FIRST);
        assertThat(read(sound)).isEqualTo(ROW);
        for (byte[] header : List.of(id(9), Arrays.copyOf(guid(), 16), "1".getBytes(UTF_8), new byte[0])) {
            assertThatExceptionOfType(MisfitException.class).isThrownBy(() -> read(sound, header));
        }
    }

    @ParameterizedTest
    @CsvSource({"apicurio.value.globalId, 7", "value.schema.version.id, 7", "content-type, avro/binary+7"})
    void aBareValueOfAnotherRegistryIsNotTakenForAName(String key, String header) {
        ConsumerRecord<byte[], byte[]> record = AvroRecordsTest.at(0, 0, join(id(3), new byte[] {80}));
        record.headers().add(key, header.getBytes(UTF_8));

        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(record))
                .withMessageContaining(key);
    }

    @Test
    void aSchemaMayNameTheTypesOfOtherSubjectsOrFiles(@TempDir Path dir) throws IOException {
        String inner = "{\"type\": \"enum\", \"name\": \"Kind\", \"symbols\": [\"A\", \"B\"]}";
        String outer = """
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "note", "type": "Kind"}]}""";
        register("/subjects/a b/versions/2", Map.of("schema", inner));
        register(
                "/schemas/ids/70",
                Map.of("schema", outer, "references", List.of(Map.of("name", "Kind", "subject", "a b", "version", 2))));
        Files.writeString(dir.resolve("a.avsc"), outer);
        Files.writeString(dir.resolve("b.avsc"), inner.replace(", \"B\"", ""));
        Files.writeString(dir.resolve("c.avsc"), inner);
        Schema.Parser both = new Schema.Parser();
        both.parse(inner);

        assertThat(read(join(id(70), new byte[] {14, 2}))).isEqualTo(List.of(7L, "B"));
        assertThat(TestSchemas.of(Map.of("avro.schema.directory", dir.toString()))
                        .byFingerprint())
                .containsKey(SchemaNormalization.parsingFingerprint64(both.parse(outer)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "404 page not found", "{\"message\": \"no route\"}", "{\"error_code\": 404}"})
    void aProxysNotFoundMakesNoRecordABadOne(String page) {
        RecordedProducer.answer(registry, "/schemas/ids/80", 404, page);

        assertThatExceptionOfType(UnreadableRecordException.class).isThrownBy(() -> read(join(id(80), JSON)));
    }

    @Test
    void garbageThatSeemsToNameAGuidIsBadOnlyIfTheRegistryIsUpAndHasNoRouteForThem() {
        String noRoute = "{\"error_code\": 404}";
        byte[] garbage = "\1this is no record of any schema".getBytes(UTF_8);
        RecordedProducer.answer(registry, "/schemas/guids/", 404, noRoute);
        assertThatExceptionOfType(MisfitException.class).isThrownBy(() -> read(garbage));

        RecordedProducer.answer(registry, "/schemas/ids/" + Integer.MAX_VALUE, 404, noRoute);
        assertThatExceptionOfType(UnreadableRecordException.class).isThrownBy(() -> read(garbage));
    }

    @Test
    void aFieldOfAProtobufEditionGoesByItsFeatures() throws IOException {
        registerProtobuf("""
        syntax: "editions" edition: EDITION_2023 message_type {name: "M" field {name: "v" number: 1 type: TYPE_INT32}
          field {name: "plain" number: 2 type: TYPE_INT32 options {features {field_presence: IMPLICIT}}}
          field {name: "inner" number: 3 type: TYPE_MESSAGE type_name: ".M" options {features {message_encoding: DELIMITED}}}}""");

        assertThat(readProtobuf("", "v", "int")).isNull();
        assertThat(readProtobuf("0800", "v", "int")).isEqualTo(0);
        assertThat(readProtobuf("", "plain", "int")).isEqualTo(0);
        assertThat(readProtobuf("1b08071c", "inner.v", "int")).isEqualTo(7);
    }

    @Test
    void aTextOfProto2ThatIsNotUtf8FailsOnlyItsOwnColumn() throws IOException {
        registerProtobuf("""
        message_type {name: "M" field {name: "v" number: 1 type: TYPE_STRING} field {name: "w" number: 2 type: TYPE_STRING}}""");

        assertThat(readProtobuf("0a01e91202c3a9", "w", "string")).isEqualTo("é");
        assertThatExceptionOfType(MisfitException.class).isThrownBy(() -> readProtobuf("0a01e9", "v", "string"));
    }

    @Test
    void aRecordUnderAnAvroMapsKeyWithADotFitsAStruct() {
        register("/schemas/ids/87", Map.of("schema", """
        {"type": "record", "name": "R", "fields": [{"name": "parts", "type": {"type": "map", "values": %s}}]}""".formatted(OTHER)));
        Object found = TopicSamplerTest.read(
                schemas(),
                AvroRecordsTest.at(0, 0, join(id(87), new byte[] {2, 6, 'a', '.', 'b', 14, 0})),
                "parts.a.b",
                "struct<id: long>");

        assertThat(Values.text(requireNonNull(found))).isEqualTo("{\"id\":7}");
    }

    @Test
    void anOptionalProtobufFieldThatWasNotSentIsNullWhateverItsDefault() throws IOException {
        registerProtobuf(
                "syntax: \"proto2\" message_type {name: \"M\" field {name: \"v\" number: 1 type: TYPE_INT64 default_value: \"7\"}}");

        assertThat(readProtobuf("", "v", "long")).isNull();
    }

    @Test
    void aFieldIsNotConvertedForAColumnThatWasAddedAfterItsRecord() throws IOException {
        registerProtobuf("""
        syntax: "proto3" dependency: "google/type/date.proto"
        message_type {name: "M" field {name: "v" number: 1 type_name: ".google.type.Date"}}""");
        register("/schemas/ids/84", Map.of("schema", """
        {"type": "record", "name": "R", "fields": [{"name": "v", "type": {"type": "string", "logicalType": "uuid"}}]}"""));
        Source log = new Source(
                "log",
                SourceKind.LOG,
                "/log",
                0,
                List.of(new Field(1, "v", 1, false)),
                LaneBounds.NONE,
                MarkChain.NONE.plus(Set.of(1), LaneVector.of(1)));
        Column added = new Column(1, "v", ColumnType.parse("string"), false);
        Projection columns = Projection.all(
                new Table(
                        TableName.parse("a.b"),
                        1,
                        1,
                        new io.fedcat.model.schema.Schema(1, List.of(added)),
                        List.of(log)),
                log);
        RecordDecoder decoder = new RecordDecoder(columns, schemas());

        for (byte[] value :
                List.of(join(id(83), HexFormat.of().parseHex("000a020863")), join(id(84), new byte[] {0}))) {
            assertThat(AvroRecordsTest.decode(decoder, columns, AvroRecordsTest.at(0, 0, value))
                            .get(0))
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "cause"})
    void aChainOfAvroRecordsIsReadUpToItsLimit(String field) {
        register("/schemas/ids/85", Map.of("schema", """
        {"type": "record", "name": "E", "fields": [{"name": "cause", "type": ["null", "E"]}]}"""));
        WriterSchemas schemas = schemas();
        IntConsumer readChain = depth -> TopicSamplerTest.read(
                schemas,
                AvroRecordsTest.at(0, 0, join(id(85), HexFormat.of().parseHex("02".repeat(depth) + "00"))),
                field,
                "string");

        readChain.accept(199);
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> readChain.accept(100_000))
                .withMessageContaining("nested more than");
    }

    @Test
    void aTombstonesKeyMayBeAnOptionalRecord() {
        register("/schemas/ids/86", Map.of("schema", "[\"null\", %s]".formatted(OTHER.replace("long", "string"))));
        Source log =
                new Source("log", SourceKind.LOG, "/log", 0, List.of(new Field(1, "id", 1, false)), LaneBounds.NONE);
        List<Column> key = List.of(new Column(1, "id", ColumnType.parse("string"), true));
        var plain = new io.fedcat.model.schema.Schema(1, key);
        var keyed =
                new io.fedcat.model.schema.Schema(1, key, new UpsertSpec(List.of(), null, 0).in(plain), plain.layout());
        Projection columns = ChangeRecords.of(new Table(TableName.parse("a.b"), 1, 1, keyed, List.of(log)), log)
                .decoded();
        RecordDecoder decoder = new RecordDecoder(columns, schemas());

        assertThat(AvroRecordsTest.decode(
                                decoder,
                                columns,
                                new ConsumerRecord<>("events", 0, 0, join(id(86), new byte[] {2, 2, 'a'}), null))
                        .get(0))
                .isEqualTo("a");
    }

    @Test
    void aServerThatLagsMakesNoSchemaUnknown() {
        assertThat(TestSchemas.of(Map.of("schema.registry.url", url() + "/lagging, " + url()))
                        .registered(new SchemaName.Id(4), "value"))
                .isPresent();
    }

    @Test
    void aRegisteredSchemaNeedsNoValidNamesOrDefaults() {
        register("/schemas/ids/81", Map.of("schema", """
                {"type": "record", "name": "R", "namespace": "port-db.public", "fields": [
                  {"name": "id", "type": "long"}, {"name": "a-b", "type": ["null", "long"], "default": "null"}]}"""));

        assertThat(read(join(id(81), new byte[] {80, 0}))).isEqualTo(ROW);
    }

    @Test
    void aUnionOfRecordsIsProposedWithTheFieldsOfAll() {
        register("/schemas/ids/82", Map.of("schema", "[%s, %s]".formatted(OTHER, MEANT)));
        TopicSampler sampler = new TopicSampler(schemas());
        sampler.add(new KafkaRecord.Consumed(AvroRecordsTest.at(0, 0, join(id(82), new byte[] {0, 2}))));

        assertThat(sampler.result(1).valueFields()).containsOnlyKeys("id", "a", "b", "c", "d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            google/type/money      | google.type.Money      | 0a070a034555521005                   | v       | struct<currency_code: string> | {"currency_code":"EUR"}
            google/type/money      | google.type.Money      | 0a070a034555521005                   | v.units | long   | 5
            google/type/dayofweek  | google.type.DayOfWeek  | 0802                                 | v       | string | TUESDAY
            google/protobuf/struct | google.protobuf.Struct | 0a100a0e0a016e1209110000000000000840 | v.n     | long   | 3
            google/protobuf/struct | google.protobuf.Struct | 0a100a0e0a016e1209110000000000000840 | v.n     | double | 3.0
            google/protobuf/struct | google.protobuf.Value  | 0a0c2a0a0a080a016e12031a0178         | v.n     | string | x
            shop/unregistered      | shop.Unknown           | ``                                   | v       | string |
            """)
    void aProtobufTypeThatRegistriesKnowByThemselvesIsRead(
            String file, String typeName, String hex, String field, String type, @Nullable String expected)
            throws IOException {
        Object found = readProtobuf(file, typeName, hex, field, type);

        assertThat(found == null ? null : Values.text(found)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0a020801, v", "0a020801, v.inner", "0802, v"})
    void aValueOfATypeThatTheRegistryDoesNotDefineIsNeitherNullNorBad(String hex, String field) {
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> readProtobuf("shop/unregistered", "shop.Unknown", hex, field, "string"))
                .withMessageContaining("shop.Unknown");
    }

    @Test
    void theNextServerIsAskedIfOneFails() {
        registry.createContext("/broken", exchange -> {
            exchange.sendResponseHeaders(500, -1);
            exchange.close();
        });
        register("/schemas/ids/71", Map.of("schema", "{}", "schemaType", "JSON"));

        assertThat(TestSchemas.of(Map.of("schema.registry.url", url() + "/broken, " + url()))
                        .registered(new SchemaName.Id(71), "value"))
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            record_key()                        | string      | 3432                 | 42
            record_key()                        | long        | 3432                 | 42
            record_key()                        | binary      | 0000000048           | AAAAAEg=
            record_key()                        | string      |                      |
            big_endian(record_key())            | long        | 000000000000002a     | 42
            big_endian(record_key())            | int         | fffffffe             | -2
            record_key(k)                       | long        | 7b226b223a377d       | 7
            epoch_days(record_key(k))           | date        | 7b226b223a377d       | 1970-01-08
            record_key(k)                       | long        | 00000000480e         | 7
            record_key()                        | string      | 00000000490261       | a
            record_key()                        | string      | 0000000004226122     | a
            record_key()                        | long        | 00000000043432       | 42
            record_header(trace)                | string      |                      | 1000
            record_header(none)                 | string      |                      |
            epoch_millis(record_header(trace))  | timestamptz |                      | 1970-01-01T00:00:01Z
            record_timestamp()                  | timestamptz |                      | 1970-01-01T00:00:02Z
            record_timestamp()                  | long        |                      | 2000
            """)
    void aKeyAHeaderAndTheTimestampAreColumns(
            String field, String type, @Nullable String key, @Nullable String expected) {
        register(
                "/schemas/ids/72",
                Map.of(
                        "schema",
                        "{\"type\": \"record\", \"name\": \"K\", \"fields\": [{\"name\": \"k\", \"type\": \"long\"}]}"));
        register("/schemas/ids/73", Map.of("schema", "\"string\""));
        Projection columns =
                EVENTS.add(9, "outside", type).map("outside", field).only("id", "outside");
        RecordDecoder decoder = new RecordDecoder(columns, schemas());
        RecordHeaders headers = new RecordHeaders();
        headers.add("trace", "0".getBytes(UTF_8)).add("trace", "1000".getBytes(UTF_8));

        Object found = AvroRecordsTest.decode(
                        decoder,
                        columns,
                        new ConsumerRecord<>(
                                "events",
                                0,
                                0,
                                2000,
                                TimestampType.CREATE_TIME,
                                0,
                                0,
                                key == null ? null : HexFormat.of().parseHex(key),
                                "{\"id\": 1}".getBytes(UTF_8),
                                headers,
                                Optional.empty()))
                .get(1);

        assertThat(found == null ? null : Values.text(found)).isEqualTo(expected);
    }

    /** Reads a message whose one field, {@code v}, is of a type that its schema imports without a reference. */
    private @Nullable Object readProtobuf(String file, String typeName, String hex, String field, String type)
            throws IOException {
        registerProtobuf("""
        syntax: "proto3" dependency: "%s.proto" message_type {name: "M" field {name: "v" number: 1 type_name: ".%s"}}""".formatted(file, typeName));
        return readProtobuf(hex, field, type);
    }

    private void registerProtobuf(String descriptor) throws IOException {
        byte[] schema = TextFormat.parse(descriptor, FileDescriptorProto.class).toByteArray();
        register(
                "/schemas/ids/83",
                Map.of("schemaType", "PROTOBUF", "schema", Base64.getEncoder().encodeToString(schema)));
    }

    private @Nullable Object readProtobuf(String hex, String field, String type) {
        return TopicSamplerTest.read(
                schemas(), AvroRecordsTest.at(0, 0, join(id(83), HexFormat.of().parseHex("00" + hex))), field, type);
    }

    private String url() {
        return "http://localhost:" + registry.getAddress().getPort();
    }

    private List<?> read(byte[] value, byte[]... headers) {
        ConsumerRecord<byte[], byte[]> record = AvroRecordsTest.at(0, 0, value);
        for (byte[] header : headers) {
            record.headers().add("__value_schema_id", header);
        }
        return read(record);
    }

    /** This registry has no subjects for the topic. */
    private WriterSchemas schemas() {
        return TestSchemas.of(Map.of("schema.registry.url", url(), "schema.registry.renamed.fields", "none"));
    }

    private List<?> read(ConsumerRecord<byte[], byte[]> record) {
        RecordDecoder decoder = new RecordDecoder(EVENTS.all(), schemas());
        return AvroRecordsTest.decode(decoder, EVENTS.all(), record).values();
    }

    private void register(String path, Map<String, ?> schema) {
        RecordedProducer.answer(registry, path, 200, new String(Json.write(schema), UTF_8));
    }

    private static byte[] id(int id) {
        return ByteBuffer.allocate(5).put((byte) 0).putInt(id).array();
    }

    private static byte[] guid() {
        return ByteBuffer.allocate(17)
                .put((byte) 1)
                .putLong(GUID.getMostSignificantBits())
                .putLong(GUID.getLeastSignificantBits())
                .array();
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }
}
