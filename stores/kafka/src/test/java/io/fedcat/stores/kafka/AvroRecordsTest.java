package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.message.BinaryMessageEncoder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroRecordsTest {
    private static final UUID TAG = UUID.fromString("123e4567-e89b-12d3-a456-426614174000");

    private static final Schema WRITTEN = new Schema.Parser().parse("""
            {"type": "record", "name": "Event", "fields": [
              {"name": "id", "type": "int"},
              {"name": "unmapped", "type": {"type": "array", "items": "long"}},
              {"name": "note", "type": ["null", "string"]},
              {"name": "status", "type": {"type": "enum", "name": "Status", "symbols": ["LOST"]}},
              {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
              {"name": "day", "type": {"type": "int", "logicalType": "date"}},
              {"name": "fee", "type": {"type": "bytes", "logicalType": "decimal", "precision": 5, "scale": 2}},
              {"name": "tag", "type": {"type": "string", "logicalType": "uuid"}}]}""");

    private static final Fixture EVENTS = Fixture.of(SourceKind.LOG, "kafka://broker/events")
            .add(3, "status", "string")
            .add(4, "at", "timestamptz")
            .add(5, "day", "date")
            .add(6, "fee", "decimal(9,2)")
            .add(7, "tag", "uuid")
            .add(8, "unwritten", "long");

    private static final List<Object> ROW = Arrays.asList(
            7L, "é", "LOST", Instant.ofEpochMilli(1500), LocalDate.ofEpochDay(3), new BigDecimal("1.27"), TAG, null);

    @Test
    void readsASingleObjectByItsFingerprint(@TempDir Path dir) throws IOException {
        RecordDecoder records = records(Map.of("avro.schema.directory", dir.toString()));
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> decode(records, EVENTS.all(), at(0, 0, singleObject())));

        Files.writeString(dir.resolve("event.avsc"), WRITTEN.toString());
        assertThat(decode(records, EVENTS.all(), at(0, 0, singleObject())).values())
                .isEqualTo(ROW);

        for (int change : new int[] {-1, 1}) {
            byte[] damaged = Arrays.copyOf(singleObject(), singleObject().length + change);
            assertThatExceptionOfType(MisfitException.class)
                    .isThrownBy(() -> decode(records, EVENTS.all(), at(0, 0, damaged)));
        }
    }

    /** The registry is a stand-in that answers the one request of Confluent's protocol that we send. */
    @Test
    void readsByARegistrysIdAndTellsAnUnknownSchemaFromARegistryThatIsDown() throws IOException {
        HttpServer registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        registry.createContext("/schemas/ids/42", exchange -> {
            byte[] reply = Json.write(Map.of("schema", WRITTEN.toString(), "guid", "ignored"));
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
        RecordedProducer.answer(registry, "/", 404, RecordedProducer.UNKNOWN_SCHEMA);
        registry.start();
        RecordDecoder records = records(Map.of(
                "schema.registry.renamed.fields",
                "none",
                "schema.registry.url",
                "http://localhost:" + registry.getAddress().getPort()));
        try {
            assertThat(decode(records, EVENTS.all(), at(0, 0, withId(42))).values())
                    .isEqualTo(ROW);
            assertThatExceptionOfType(MisfitException.class)
                    .isThrownBy(() -> decode(records, EVENTS.all(), at(0, 0, withId(7))));
        } finally {
            registry.stop(0);
        }
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> decode(records, EVENTS.all(), at(0, 0, withId(7))))
                .isNotInstanceOf(MisfitException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://ana:hunter2@127.0.0.1:1",
                "http://ana:hunter2/x@127.0.0.1:1",
                "http://ana:hunter2 x@127.0.0.1:1",
                "http://ana:x@hunter2@127.0.0.1:1",
                "http://ana:hunter2#x@127.0.0.1:1",
                "ana:hunter2@127.0.0.1:1",
                "http://127.0.0.1:1/?token=hunter2",
                "http://127.0.0.1:1,http://ana:hunter2@127.0.0.1:2"
            })
    void noErrorShowsAPasswordThatIsInTheRegistrysUrl(String url) {
        RecordDecoder records = records(Map.of("schema.registry.url", url));

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> decode(records, EVENTS.all(), at(0, 0, withId(7))))
                .satisfies(error -> assertThat(Throwables.getStackTrace(error)).doesNotContain("hunter2"));
    }

    @Test
    void aStrayRecordThatBeginsAsAvroDoesIsNamed() {
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> decode(records(Map.of()), EVENTS.all(), at(2, 50, withId(7))))
                .matches(failure -> failure instanceof RecordFailure at && at.lane() == 2 && at.position() == 50)
                .withMessageContaining("schema.registry.url");
    }

    @Test
    void aRunningProcessSeesASecondSchemaWithAKnownFingerprint(@TempDir Path schemas) throws IOException {
        WriterSchemas ofProcess = TestSchemas.of(Map.of("avro.schema.directory", schemas.toString()));
        Files.writeString(schemas.resolve("first.avsc"), WRITTEN.toString());
        decode(new RecordDecoder(EVENTS.all(), ofProcess), EVENTS.all(), at(0, 0, singleObject()));

        Files.writeString(
                schemas.resolve("second.avsc"), WRITTEN.toString().replaceAll("\"scale\":\\d+", "\"scale\":0"));

        assertThatThrownBy(() ->
                        decode(new RecordDecoder(EVENTS.all(), ofProcess), EVENTS.all(), at(0, 1, singleObject())))
                .hasMessageContaining("one schema for each fingerprint");
    }

    @Test
    void aLoginInTheRegistrysUrlIsUsed() {
        assertThat(RegistryAddress.parse("url", "https://ana:a%2Fb@127.0.0.1:1/registry/"))
                .isEqualTo(new RegistryAddress("https://127.0.0.1:1/registry", "ana:a/b"));
    }

    private static RecordDecoder records(Map<String, String> settings) {
        return new RecordDecoder(EVENTS.all(), TestSchemas.of(settings));
    }

    static Row decode(RecordDecoder decoder, Projection columns, ConsumerRecord<byte[], byte[]> record) {
        Batch.Builder batch = Batch.Builder.of(columns.types(), 1, 0);
        decoder.decode(new KafkaRecord.Consumed(record), batch);
        return batch.build().row(0);
    }

    @Test
    void aDefaultThatMayStandForANullDoesNotFit() {
        Schema envelope = new Schema.Parser().parse("""
                {"type": "record", "name": "Envelope", "fields": [
                  {"name": "after", "type": {"type": "record", "name": "Value", "fields": [
                    {"name": "id", "type": "int"}, {"name": "note", "type": ["string", "null"], "default": "n"}]}},
                  {"name": "source", "type": {"type": "record", "name": "Source", "fields": [
                    {"name": "snapshot", "type": ["string", "null"], "default": "false"}]}}]}""");
        Table plain = Fixture.of(SourceKind.LOG, "kafka://127.0.0.1:1/events").table();
        List<Column> columns = List.of(
                new Column(1, "id", ColumnType.parse("int"), true),
                new Column(2, "note", ColumnType.parse("string"), false));
        Source log = new Source(
                "log",
                SourceKind.LOG,
                "/log",
                0,
                columns.stream()
                        .map(column -> new Field(column.id(), "after." + column.name(), 0, true))
                        .toList(),
                LaneBounds.NONE);
        Table keyed = plain.with(
                1,
                new io.fedcat.model.schema.Schema(
                        1,
                        columns,
                        new Upsert(List.of(), Upsert.Format.DEBEZIUM, 1),
                        plain.schema().layout()),
                List.of(log));
        Projection decoded = ChangeRecords.of(keyed, log).decoded();
        Consumer<String> decode = bytes -> new AvroRecords(decoded)
                .decode(
                        0,
                        0,
                        envelope,
                        new Renames(new WriterSchema.Avro(envelope), areNeeded -> Stream.empty(), null),
                        bytes.getBytes(UTF_8),
                        0,
                        bytes.length(),
                        null,
                        Batch.Builder.of(decoded.types(), 1, 0));

        assertThat(Stream.of("after.id", "after.note", "after.other")
                        .filter(new AvroEnvelope(envelope, new GenericData())::lacksADefault))
                .containsExactly("after.id");
        decode.accept("\2\0\2n\2");
        decode.accept("\2\0\2x\0\12false");
        assertThatThrownBy(() -> decode.accept("\2\0\2n\0\12false"))
                .hasMessageContaining("ignore.default.for.nullables");
    }

    static ConsumerRecord<byte[], byte[]> at(int lane, long position, byte[] value) {
        return new ConsumerRecord<>("events", lane, position, null, value);
    }

    private static byte[] withId(int id) throws IOException {
        byte[] single = singleObject();
        return ByteBuffer.allocate(single.length - 5)
                .put((byte) 0)
                .putInt(id)
                .put(single, 10, single.length - 10)
                .array();
    }

    private static byte[] singleObject() throws IOException {
        GenericRecord record = new GenericRecordBuilder(WRITTEN)
                .set("id", 7)
                .set("unmapped", List.of(1L, 2L))
                .set("note", "é")
                .set(
                        "status",
                        new GenericData.EnumSymbol(WRITTEN.getField("status").schema(), "LOST"))
                .set("at", 1500L)
                .set("day", 3)
                .set("fee", ByteBuffer.wrap(new byte[] {127}))
                .set("tag", TAG.toString())
                .build();
        return new BinaryMessageEncoder<GenericRecord>(new GenericData(), WRITTEN)
                .encode(record)
                .array();
    }
}
