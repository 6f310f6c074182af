package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.NarrowColumnException;
import io.fedcat.data.error.RoundedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.codec.Digest;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.propose.FieldWatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column that was made for one version of a schema reads each compatible version as the format's own library would. */
class CompatibleChangesTest {
    private static final Map<String, Object> AVRO_VALUES = Map.of(
            "int",
            7,
            "long",
            7L,
            "float",
            7f,
            "double",
            7d,
            "string",
            "MSKU1234",
            "bytes",
            ByteBuffer.wrap("MSKU1234".getBytes(UTF_8)),
            "boolean",
            true);

    private final StandInRegistry registry = new StandInRegistry();

    CompatibleChangesTest() throws IOException {}

    @AfterEach
    void stop() {
        registry.close();
    }

    @Test
    void eachOfAvrosPromotionsReadsInBothDirectionsAndAtAnyDepth() throws IOException {
        int pairs = 0;
        for (String column : AVRO_VALUES.keySet()) {
            for (String writer : AVRO_VALUES.keySet()) {
                if (resolves(column, writer) || resolves(writer, column)) {
                    pairs++;
                    String type = column.replace("bytes", "binary");
                    Object expected = AVRO_VALUES.get(column);
                    Object sent = Objects.requireNonNull(AVRO_VALUES.get(writer));
                    assertThat(avro("'%s'".formatted(writer), sent, type))
                            .as("%s as %s", writer, column)
                            .isEqualTo(expected);
                    assertThat(avro("['null', '%s']".formatted(writer), sent, type))
                            .isEqualTo(expected);
                    assertThat(avro(
                                    "{'type': 'array', 'items': '%s'}".formatted(writer),
                                    List.of(sent),
                                    "list<%s>".formatted(type)))
                            .isEqualTo(List.of(expected));
                    assertThat(avro(
                                    "{'type': 'map', 'values': '%s'}".formatted(writer),
                                    Map.of("k", sent),
                                    "map<string, %s>".formatted(type)))
                            .isEqualTo(Map.of("k", expected));
                }
            }
        }
        assertThat(pairs).isEqualTo(21);
    }

    @Test
    void aPublishersReaderRefusesWhatAFloatWouldRoundAtAnyDepth() throws IOException {
        for (Object sent : List.of(0.1, 0x1p24 + 1, 1e-60, 1e300, (1 << 24) + 1, Long.MAX_VALUE)) {
            assertThat(refusals(sent)).as("%s", sent).hasSize(6).allMatch(why -> why.contains("Widen the column"));
        }
        for (Object sent :
                List.of(0.5, (double) 0.1f, 0.1f, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1 << 24, 1L << 62)) {
            assertThat(refusals(sent)).as("%s", sent).isEmpty();
        }
        assertThat(avro("'double'", 0.1, "float")).as("what was published").isEqualTo(0.1f);
    }

    @Test
    void aNumberMayGainALogicalType() throws IOException {
        assertThat(avro("{'type': 'long', 'logicalType': 'timestamp-millis'}", 1500L, "long"))
                .isEqualTo(1500L);
        assertThat(avro("{'type': 'int', 'logicalType': 'date'}", 3, "int")).isEqualTo(3);
    }

    @Test
    void aSoundValueThatItsColumnCannotTakeIsNoBadRecord() {
        assertThatExceptionOfType(NarrowColumnException.class).isThrownBy(() -> avro("'long'", 1L << 40, "int"));
        assertThatExceptionOfType(NarrowColumnException.class).isThrownBy(() -> avro("'double'", 0.5, "long"));
        assertThatExceptionOfType(NarrowColumnException.class)
                .isThrownBy(() -> avro("'bytes'", ByteBuffer.wrap(new byte[] {-1}), "string"));
        assertThatExceptionOfType(NarrowColumnException.class)
                .isThrownBy(() -> avro("{'type': 'array', 'items': 'long'}", List.of(1L << 40), "list<int>"));
    }

    @ParameterizedTest
    @CsvSource({
        "INT32 UINT32 INT64 UINT64 BOOL ENUM, 01",
        "SINT32 SINT64, 02",
        "FIXED32 SFIXED32, 01000000",
        "FIXED64 SFIXED64, 0100000000000000"
    })
    void protobufsNumbersOfOneEncodingReadAsEachOther(String types, String one) throws IOException {
        String tag = one.length() == 2 ? "08" : one.length() == 8 ? "0d" : "09";
        Map<String, Object> columns = Map.of("int", 1, "long", 1L, "decimal(20,0)", BigDecimal.ONE, "boolean", true);
        for (String writer : types.split(" ", -1)) {
            int id = registry.add("""
                    enum_type {name: 'K' value {name: 'A' number: 0} value {name: 'B' number: 1}}
                    message_type {name: 'M' field {name: 'v' number: 1 type: TYPE_%s %s}}""".formatted(writer, writer.equals("ENUM") ? "type_name: '.K'" : ""));
            columns.forEach((column, expected) -> {
                assertThat(protobuf(id, tag + one, "v", column))
                        .as("%s as %s", writer, column)
                        .isEqualTo(expected);
                assertThat(protobuf(id, tag + one, "v", "list<%s>".formatted(column)))
                        .isEqualTo(List.of(expected));
            });
        }
    }

    @Test
    void protobufsTextBytesAndMessagesReadAsEachOther() throws IOException {
        for (String writer : List.of("STRING", "BYTES")) {
            int id = registry.add(
                    "message_type {name: 'M' field {name: 'v' number: 1 type: TYPE_%s}}".formatted(writer));
            assertThat(protobuf(id, "0a0441424344", "v", "string")).isEqualTo("ABCD");
            assertThat(protobuf(id, "0a0441424344", "v", "binary")).isEqualTo(ByteBuffer.wrap("ABCD".getBytes(UTF_8)));
        }
        int id = registry.add(
                "message_type {name: 'M' field {name: 'v' number: 1 type_name: '.M'} field {name: 'n' number: 2 type: TYPE_INT32}}");
        assertThat(protobuf(id, "0a021001", "v", "binary")).isEqualTo(ByteBuffer.wrap(new byte[] {16, 1}));
    }

    @Test
    void aRenamedProtobufFieldIsReadByEitherNameWhicheverRecordComesFirst() throws IOException {
        String schema =
                "message_type {name: 'M' field {name: '%s' number: 1 type: TYPE_INT64} field {name: '%s' number: 2 type_name: '.M'}}";
        for (int id : List.of(
                registry.add(schema.formatted("weight", "part")), registry.add(schema.formatted("kg", "piece")))) {
            for (String name : List.of("weight", "kg")) {
                assertThat(protobuf(id, "0850", name, "long")).isEqualTo(80L);
                assertThat(protobuf(id, "12020850", "part." + name, "long")).isEqualTo(80L);
                assertThat(protobuf(id, "12020850", "piece", "struct<%s: long>".formatted(name)))
                        .isEqualTo(Map.of(name, 80L));
            }
            assertThat(protobuf(id, "0850", "never", "long")).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"401", "403", "404", "405", "501"})
    void aRenamedProtobufFieldWaitsWhileTheVersionsAreRefused(int status) throws IOException {
        String schema = "message_type {name: 'M' field {name: '%s' number: 1 type: TYPE_INT64}}";
        registry.add(schema.formatted("weight"));
        var record = StandInRegistry.record(registry.add(schema.formatted("kg")), new byte[] {0, 8, 80});
        registry.meddling = request -> request.getRequestURI().getPath().startsWith("/subjects")
                ? new StandInRegistry.Answer(status, "no")
                : null;
        WriterSchemas schemas = registry.schemas();
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events");
        FieldWatch ofHealth = new FieldWatch(events.table(), events.source(), true);

        new RecordDecoder(ofHealth.columns(), schemas)
                .decode(
                        new KafkaRecord.Consumed(record),
                        Batch.Builder.of(ofHealth.columns().types(), 1, 0));

        assertThat(ofHealth.unread()).containsExactly("kg");
        assertThat(TopicSamplerTest.read(schemas, record, "kg", "long")).isEqualTo(80L);
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> TopicSamplerTest.read(schemas, record, "weight", "long"))
                .withStackTraceContaining("schema.registry.renamed.fields");
        assertThat(TopicSamplerTest.read(
                        registry.schemas("schema.registry.renamed.fields", "none"), record, "other", "long"))
                .isNull();
        registry.meddling = request -> null;
        assertThat(TopicSamplerTest.read(schemas, record, "weight", "long")).isEqualTo(80L);
    }

    @ParameterizedTest
    @CsvSource({"404, 404", "404, 40401", "405, 405", "501, 501"})
    void aLaterAvroNameWaitsWhileTheVersionsAreWithheld(int status, int code) {
        String schema = "{'type': 'record', 'name': 'R', 'fields': [{%s, 'type': 'long'}]}";
        var record = StandInRegistry.record(registry.add(parse(schema.formatted("'name': 'weight'"))), new byte[] {14});
        registry.add(parse(schema.formatted("'name': 'kg', 'aliases': ['weight']")));
        registry.meddling = request -> request.getRequestURI().getPath().startsWith("/subjects")
                ? new StandInRegistry.Answer(status, Map.of("error_code", code))
                : null;
        WriterSchemas schemas = registry.schemas();

        assertThat(TopicSamplerTest.read(schemas, record, "weight", "long")).isEqualTo(7L);
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> TopicSamplerTest.read(schemas, record, "kg", "long"))
                .withStackTraceContaining("schema.registry.renamed.fields");
        assertThat(TopicSamplerTest.read(
                        registry.schemas("schema.registry.renamed.fields", "none"), record, "other", "long"))
                .isNull();
        registry.meddling = request -> null;
        assertThat(TopicSamplerTest.read(schemas, record, "kg", "long")).isEqualTo(7L);
    }

    @ParameterizedTest
    @CsvSource({"403, 403", "404, 404", "404, 40401"})
    void anAddedAvroFieldNeedsNoVersionsIfTheTableReadsAllOthers(int status, int code) {
        String schema =
                "{'type': 'record', 'name': 'R', 'fields': [{'name': 'part', 'type': {'type': 'record', 'name': 'P', 'fields': [{%s, 'type': 'long'}]}}]}";
        int before = registry.add(parse(schema.formatted("'name': 'weight'")));
        int after = registry.add(parse(schema.formatted("'name': 'kg', 'aliases': ['weight']")));
        registry.meddling = request -> request.getRequestURI().getPath().startsWith("/subjects")
                ? new StandInRegistry.Answer(status, Map.of("error_code", code))
                : null;
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events");
        Fixture whole =
                events.add(3, "part", "struct<weight: long, added: long>").add(9, "v", "long");
        Fixture elsewhere = events.add(3, "weight", "long").add(9, "v", "long").map("v", "part.kg");
        Fixture twice = whole.map("v", "part.kg");

        assertThat(onlyV(whole, before)).isNull();
        assertThat(onlyV(whole, after)).isNull();
        assertThat(onlyV(whole.map("v", "part.added"), before)).isNull();
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> onlyV(elsewhere, before))
                .withStackTraceContaining("schema.registry.renamed.fields");
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> onlyV(twice, after))
                .withStackTraceContaining("schema.registry.renamed.fields");
        registry.meddling = request -> null;
        assertThat(onlyV(twice, before)).isEqualTo(7L);
        assertThat(onlyV(twice, after)).isEqualTo(7L);
    }

    @ParameterizedTest
    @CsvSource({"mirrored-value, true", "other-value R, true", "other-value mirrored-value, false"})
    void aSubjectOfAnotherNameIsFoundByItsSchemasId(String subjects, boolean isPlain) {
        String schema = "{'type': 'record', 'name': 'R', 'fields': [{%s, 'type': 'long'}]}";
        int id = registry.add(parse(schema.formatted("'name': 'weight'")));
        registry.add(parse(schema.formatted("'name': 'kg', 'aliases': ['weight']")));
        List<String> listed = List.of(subjects.split(" ", -1));
        for (String path : List.copyOf(registry.answers.keySet())) {
            if (path.startsWith("/subjects")) {
                registry.answers.put(
                        path.replace("events-value", listed.get(listed.size() - 1)), registry.answers.remove(path));
            }
        }
        registry.answers.put("/schemas/ids/1/subjects?deleted=true", new StandInRegistry.Answer(200, listed));

        if (isPlain) {
            assertThat(read(id, new byte[] {14}, "kg", "long")).isEqualTo(7L);
        } else {
            assertThatExceptionOfType(UnreadableRecordException.class)
                    .isThrownBy(() -> read(id, new byte[] {14}, "kg", "long"))
                    .withStackTraceContaining("value.subject.name.strategy");
        }
    }

    private @Nullable Object onlyV(Fixture events, int id) {
        Projection columns = events.only("v");
        return AvroRecordsTest.decode(
                        new RecordDecoder(columns, registry.schemas()),
                        columns,
                        StandInRegistry.record(id, new byte[] {14}))
                .get(0);
    }

    @Test
    void anAvroAliasIsReadByEitherName() {
        String schema =
                "{'type': 'record', 'name': 'R', 'fields': [{'name': 'part', 'type': {'type': 'record', 'name': 'P', 'fields': [{%s, 'type': 'long'}]}}]}";
        for (int id : List.of(
                registry.add(parse(schema.formatted("'name': 'weight'"))),
                registry.add(parse(schema.formatted("'name': 'kg', 'aliases': ['weight']"))))) {
            for (String name : List.of("weight", "kg")) {
                assertThat(read(id, new byte[] {14}, "part." + name, "long")).isEqualTo(7L);
                assertThat(read(id, new byte[] {14}, "part", "struct<%s: long>".formatted(name)))
                        .isEqualTo(Map.of(name, 7L));
            }
        }
    }

    @Test
    void aValueThatMayHoldADroppedKeyIsOnlyReported() throws IOException {
        int avro = registry.add(parse("""
                {'type': 'record', 'name': 'R', 'fields': [
                  {'name': 'id', 'type': 'long'}, {'name': 'note', 'type': 'string'}, {'name': 'age', 'type': 'long'},
                  {'name': 'tags', 'type': {'type': 'map', 'values': 'string'}}, {'name': 'next', 'type': ['null', 'R']},
                  {'name': 'part', 'type': {'type': 'record', 'name': 'P', 'fields': [
                    {'name': 'text', 'type': 'string'}, {'name': 'any', 'type': ['string', 'R']}]}}]}"""));
        int protobuf = registry.add("""
                message_type {name: 'M' field {name: 'age' number: 1 type: TYPE_STRING} field {name: 'next' number: 2 type_name: '.M'}}""");

        for (String dropped : List.of("tags.email", "json_text(next.note)")) {
            FieldWatch watch = screenAfterDropping(dropped, avro);
            assertThat(watch.addable()).containsOnlyKeys("age", "part.text");
            assertThat(watch.unread()).contains("tags", "next", "part.any");
            assertThat(screenAfterDropping(dropped, protobuf).addable()).containsOnlyKeys("age");
        }
        assertThat(screenAfterDropping("epoch_millis(age)", avro).addable()).containsOnlyKeys("tags", "next", "part");
        assertThat(screenAfterDropping("gone", avro).addable()).containsOnlyKeys("age", "tags", "next", "part");
        assertThat(screenAfterDropping("age", protobuf).addable()).containsOnlyKeys("next");
    }

    @Test
    void aRenamedFieldIsNoNewOneEvenIfItIsLeftOut() throws IOException {
        String schema =
                "message_type {name: 'M' field {name: '%s' number: 1 type: TYPE_STRING} field {name: '%s' number: 2 type: TYPE_STRING} %s}";
        registry.add(schema.formatted("note", "email", ""));
        int id = registry.add(schema.formatted("remark", "mail", "field {name: 'coupon' number: 3 type: TYPE_STRING}"));
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events");
        FieldWatch watch = new FieldWatch(
                events.table(),
                events.source().taking(new NewFields(NewFields.Policy.ADD, List.of("email"), List.of(), 0)),
                false);

        new RecordDecoder(watch.columns(), registry.schemas())
                .decode(
                        new KafkaRecord.Consumed(StandInRegistry.record(id, new byte[] {0})),
                        Batch.Builder.of(watch.columns().types(), 1, 0));

        assertThat(watch.addable()).containsOnlyKeys("coupon");
    }

    private FieldWatch screen(FieldWatch watch, int id) {
        new RecordDecoder(watch.columns(), registry.schemas())
                .decode(
                        new KafkaRecord.Consumed(StandInRegistry.record(id, new byte[] {0})),
                        Batch.Builder.of(watch.columns().types(), 1, 0));
        return watch;
    }

    private FieldWatch screenAfterDropping(String field, int id) {
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events");
        NewFields setting =
                new NewFields(NewFields.Policy.ADD, List.of("gone"), List.of(Digest.of(field.getBytes(UTF_8))), 0);
        return screen(new FieldWatch(events.table(), events.source().taking(setting), false), id);
    }

    private static boolean resolves(String reader, String writer) {
        return SchemaCompatibility.checkReaderWriterCompatibility(parse("'" + reader + "'"), parse("'" + writer + "'"))
                        .getType()
                == SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE;
    }

    private static Schema parse(String text) {
        return new Schema.Parser().parse(text.replace('\'', '"'));
    }

    private List<String> refusals(Object sent) throws IOException {
        String type = "'%s'"
                .formatted(
                        sent instanceof Integer
                                ? "int"
                                : sent.getClass().getSimpleName().toLowerCase(Locale.ROOT));
        String map = "{'type': 'map', 'values': %s}".formatted(type);
        String point = "{'type': 'record', 'name': 'P', 'fields': [{'name': 'n', 'type': %s}]}".formatted(type);
        GenericData.Record inner = new GenericData.Record(parse(point));
        inner.put("n", sent);
        List<String> reasons = new ArrayList<>();
        screen(type, sent, "v", "float", reasons);
        screen("['null', 'string', %s]".formatted(type), sent, "v", "float", reasons);
        screen("{'type': 'array', 'items': %s}".formatted(type), List.of(sent), "v", "list<float>", reasons);
        screen(map, Map.of("k", sent), "v", "map<string, float>", reasons);
        screen(map, Map.of("k", sent), "v.k", "float", reasons);
        screen(point, inner, "v", "struct<n: float>", reasons);
        return reasons;
    }

    private void screen(String writer, Object value, String field, String column, List<String> reasons)
            throws IOException {
        Fixture events = Fixture.of(SourceKind.LOG, "kafka://broker/events")
                .add(3, "v", column)
                .map("v", field);
        Projection columns = events.only("v").asking(new Undecodable() {
            @Override
            public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
                return false;
            }

            @Override
            public boolean refusesRounding() {
                return true;
            }
        });
        Schema schema = holding(writer);
        try {
            new RecordDecoder(columns, registry.schemas())
                    .decode(
                            new KafkaRecord.Consumed(
                                    StandInRegistry.record(registry.add(schema), bytesOf(schema, value))),
                            Batch.Builder.of(columns.types(), 1, 0));
        } catch (RoundedException e) {
            reasons.add(e.reason());
        }
    }

    private @Nullable Object avro(String writer, Object value, String column) throws IOException {
        Schema schema = holding(writer);
        return read(registry.add(schema), bytesOf(schema, value), "v", column);
    }

    private static Schema holding(String writer) {
        return parse("{'type': 'record', 'name': 'R', 'fields': [{'name': 'v', 'type': %s}]}".formatted(writer));
    }

    private static byte[] bytesOf(Schema schema, Object value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema.getField("v").schema())
                .write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
        return bytes.toByteArray();
    }

    private @Nullable Object protobuf(int id, String hex, String field, String column) {
        return read(id, HexFormat.of().parseHex("00" + hex), field, column);
    }

    private @Nullable Object read(int id, byte[] body, String field, String column) {
        return TopicSamplerTest.read(registry.schemas(), StandInRegistry.record(id, body), field, column);
    }
}
