package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Values;
import java.io.IOException;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The records and schemas in protobuf-orders.json are what the ProtobufSerializer of Confluent's Python client sent and registered.
 *
 * <pre>
 * message Other { string id = 1; }
 * message Shop { message Order {
 *   enum Status { NEW = 0; LOST = 1; }
 *   int64 id = 1; string note = 2; optional int32 count = 3; Status status = 4; Route route = 5; Route back = 6;
 *   google.protobuf.Timestamp at = 7; google.protobuf.DoubleValue weight = 8; map&lt;string, int32&gt; tags = 9; uint64 big = 10;
 *   bytes seal = 11; confluent.type.Decimal fee = 12; google.protobuf.Struct extra = 13; sint32 zero = 14; Status later = 15;
 * } }
 * message Route { string origin = 1; repeated string stops = 2; }    in a file of its own
 * </pre>
 */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class ProtobufRecordsTest {
    private RecordedProducer producer;

    @BeforeEach
    void start() throws IOException {
        producer = new RecordedProducer("protobuf-orders.json");
    }

    @AfterEach
    void stop() {
        producer.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id           | long          | 7
            note         | string        | é
            count        | int           |
            zero         | int           | 0
            status       | string        | LOST
            later        | string        | 9
            route.origin | string        | Santos
            back.origin  | string        |
            route        | string        | {"origin":"Santos","stops":["a","b"]}
            at           | timestamptz   | 2027-01-07T05:33:21.000001Z
            at           | timestamp     | 2027-01-07T05:33:21.000001
            weight       | double        | 0.0
            tags.x.y     | int           | 3
            big          | decimal(20,0) | 18446744073709551615
            seal         | binary        | /w==
            fee          | decimal(9,2)  | 12.34
            fee.scale    | int           | 2
            extra.k      | string        | [1.5,null]
            absent       | string        |
            route        | struct<stops: list<string>, eta: date> | {"stops":["a","b"],"eta":null}
            back         | struct<origin: string>                 |
            tags         | map<string, long>                      | {"x.y":3}
            extra        | struct<k: list<double>>                | {"k":[1.5,null]}
            """)
    void aFieldIsReadWhereverTheSchemaIsNamed(String field, String type, @Nullable String expected) {
        ConsumerRecord<byte[], byte[]> namedInHeader = AvroRecordsTest.at(0, 0, producer.bytes("bare"));
        namedInHeader.headers().add(RecordDecoder.SCHEMA_HEADER, producer.bytes("header"));

        assertThat(read(AvroRecordsTest.at(0, 0, producer.bytes("value")), field, type))
                .isEqualTo(expected);
        assertThat(read(namedInHeader, field, type)).isEqualTo(expected);
    }

    @Test
    void theFirstMessageOfAFileHasNoIndex() {
        assertThat(read(AvroRecordsTest.at(0, 0, producer.bytes("first")), "id", "string"))
                .isEqualTo("8");
    }

    @Test
    void aRecordThatIsCutShortOrANumberThatIsTooLargeDoesNotFit() {
        byte[] whole = producer.bytes("value");

        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(AvroRecordsTest.at(0, 0, Arrays.copyOf(whole, whole.length - 1)), "id", "long"));
        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> read(AvroRecordsTest.at(0, 0, whole), "big", "long"));
    }

    private @Nullable String read(ConsumerRecord<byte[], byte[]> record, String field, String type) {
        Object value = TopicSamplerTest.read(producer.schemas(), record, field, type);
        return value == null ? null : Values.text(value);
    }
}
