package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.kafka.StandInRegistry.Answer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Confluent's deserializers ask of a registry, and what they put up with. */
class RegistryContractTest {
    private static final String EVENT =
            "{\"type\": \"record\", \"name\": \"E\", \"fields\": [{\"name\": \"n\", \"type\": %s}]}";
    private static final Map<String, String> OF_LONG = Map.of("schema", EVENT.formatted("\"long\""));
    private static final String WAIT = "schema.registry.unknown.schema.wait.ms";

    private final StandInRegistry registry = new StandInRegistry();

    RegistryContractTest() throws IOException {}

    @AfterEach
    void stop() {
        registry.close();
    }

    @Test
    void aServerThatLagsIsWaitedForAndAnotherContextsSchemaIsNotTaken() {
        registry.add(OF_LONG);
        registry.answers.put("/schemas/ids/1", new Answer(200, Map.of("schema", EVENT.formatted("\"boolean\""))));
        AtomicInteger asked = new AtomicInteger();
        registry.meddling = request -> request.getRequestURI().getQuery() != null && asked.incrementAndGet() <= 2
                ? StandInRegistry.UNKNOWN
                : null;

        Projection columns = Fixture.of(SourceKind.LOG, "kafka://broker/events")
                .add(3, "n", "long")
                .only("n");
        Batch.Builder batch = Batch.Builder.of(columns.types(), 1, 0);
        KafkaRecord record = new KafkaRecord.Consumed(StandInRegistry.record(1, new byte[] {14}));
        new RecordReader(() -> record, new RecordDecoder(columns, registry.schemas(WAIT, "60000")), done -> {})
                .addNext(batch);

        assertThat(batch.build().row(0).get(0)).isEqualTo(7L);
    }

    @Test
    void aRecordIsBadOnlyOnceItsSchemaHasBeenUnknownForTheWholeWait() {
        WriterSchemas schemas = registry.schemas(WAIT, "4000");
        var unused = schemas.meet(new SchemaName.Id(2));
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(schemas))
                .matches(SchemaAwaitedException::isBehind);
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> SchemaAwaitedException.outwait(() -> read(schemas)));
        assertThat(schemas.registered(new SchemaName.Id(2), "value")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {408, 429, 500, 502, 503, 504})
    void aPassingFailureIsRetriedAndALastingOneMakesNoRecordBad(int status) {
        registry.add(OF_LONG);
        AtomicInteger asked = new AtomicInteger();
        registry.meddling = request -> asked.incrementAndGet() <= 3 ? new Answer(status, "busy") : null;
        assertThat(read(registry.schemas())).isEqualTo(7L);

        registry.meddling = request -> new Answer(status, "busy");
        assertThatExceptionOfType(UnreadableRecordException.class).isThrownBy(() -> read(registry.schemas()));
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 403, 404, 500, 503})
    void aRegistryThatFailsOrRefusesProvesNoLoss(int status) {
        registry.add(OF_LONG);
        registry.meddling = request -> new Answer(status, "not now");

        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> read(registry.schemas("schema.registry.max.retries", "0")))
                .matches(OutOfReachException::mayExplain);
    }

    @Test
    void norDoesOneThatIsDownOrThatThisProcessDoesNotKnow() {
        WriterSchemas down = registry.schemas("schema.registry.max.retries", "0");
        registry.close();

        for (WriterSchemas schemas : List.of(down, TestSchemas.of(Map.of()))) {
            assertThatExceptionOfType(UnreadableRecordException.class)
                    .isThrownBy(() -> read(schemas))
                    .matches(OutOfReachException::mayExplain);
        }
    }

    @Test
    void aReferenceIsFoundInItsSchemasContextThoughItWasDeleted() {
        registry.add(Map.of(
                "schema",
                EVENT.formatted("\"Kind\""),
                "subject",
                ":.linked:events-value",
                "references",
                List.of(Map.of("name", "Kind", "subject", "kinds", "version", 3))));
        registry.answers.put(
                "/subjects/%3A.linked%3Akinds/versions/3?deleted=true",
                new Answer(200, Map.of("schema", "{\"type\": \"enum\", \"name\": \"Kind\", \"symbols\": [\"A\"]}")));

        assertThat(TopicSamplerTest.read(registry.schemas(), StandInRegistry.record(1, new byte[] {0}), "n", "string"))
                .isEqualTo("A");
    }

    @Test
    void subjectsMayBeNamedAfterRecords() {
        registry.answers.put("/schemas/ids/1", new Answer(200, OF_LONG));
        assertThat(read(registry.schemas(
                        WAIT,
                        "60000",
                        "value.subject.name.strategy",
                        "io.confluent.kafka.serializers.subject.RecordNameStrategy")))
                .isEqualTo(7L);

        registry.answers.put("/schemas/ids/1?subject=events-value", new Answer(403, Map.of("error_code", 40301)));
        assertThat(read(registry.schemas(WAIT, "60000"))).isEqualTo(7L);
    }

    @Test
    void eachLoginIsSent() {
        registry.add(OF_LONG);
        requireLogin("Bearer t");
        assertThat(read(registry.schemas("bearer.auth.credentials.source", "STATIC_TOKEN", "bearer.auth.token", "t")))
                .isEqualTo(7L);
        requireLogin("Basic YTpi");
        assertThat(read(registry.schemas("schema.registry.basic.auth.user.info", "a:b")))
                .isEqualTo(7L);
        assertThat(
                        read(
                                registry.schemas(
                                        "basic.auth.credentials.source",
                                        "SASL_INHERIT",
                                        "sasl.jaas.config",
                                        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"a\" password=\"b\";")))
                .isEqualTo(7L);
    }

    @Test
    void anIssuedTokenThatIsRefusedIsReplaced() {
        registry.add(OF_LONG);
        AtomicInteger issued = new AtomicInteger();
        registry.meddling = request -> request.getRequestMethod().equals("POST")
                ? new Answer(200, Map.of("access_token", "t" + issued.incrementAndGet(), "expires_in", 3600))
                : "Bearer t2".equals(request.getRequestHeaders().getFirst("Authorization"))
                        ? null
                        : new Answer(401, "no");

        assertThat(read(registry.schemas(
                        "bearer.auth.credentials.source",
                        "OAUTHBEARER",
                        "bearer.auth.issuer.endpoint.url",
                        registry.url() + "/token",
                        "bearer.auth.client.id",
                        "a",
                        "bearer.auth.client.secret",
                        "b")))
                .isEqualTo(7L);
    }

    @Test
    void aSettingWithoutEffectIsRefused() {
        registry.add(OF_LONG);
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(() -> read(registry.schemas("schema.registry.ssl.trust.store", "x")))
                .withStackTraceContaining("schema.registry.ssl.trust.store");
    }

    @Test
    void aThrottledForbiddenOrUnofferedHistoryMakesNoColumnNull() {
        registry.add(OF_LONG);
        Supplier<@Nullable Object> absent = () ->
                TopicSamplerTest.read(registry.schemas(), StandInRegistry.record(1, new byte[] {14}), "other", "long");
        registry.meddling =
                request -> request.getRequestURI().getPath().startsWith("/subjects") ? new Answer(429, "busy") : null;
        assertThatExceptionOfType(UnreadableRecordException.class).isThrownBy(absent::get);

        registry.meddling =
                request -> request.getRequestURI().getPath().startsWith("/subjects") ? new Answer(403, "no") : null;
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(absent::get)
                .withStackTraceContaining("versions of the subject 'events-value'");

        registry.meddling =
                request -> request.getRequestURI().getPath().startsWith("/subjects") ? new Answer(404, "no") : null;
        assertThatExceptionOfType(UnreadableRecordException.class)
                .isThrownBy(absent::get)
                .withStackTraceContaining("versions of the subject 'events-value'");

        registry.meddling = request -> null;
        assertThat(absent.get()).isNull();
    }

    private void requireLogin(String header) {
        registry.meddling = request ->
                header.equals(request.getRequestHeaders().getFirst("Authorization")) ? null : new Answer(401, "no");
    }

    private static Object read(WriterSchemas schemas) {
        return Objects.requireNonNull(
                TopicSamplerTest.read(schemas, StandInRegistry.record(1, new byte[] {14}), "n", "long"));
    }
}
