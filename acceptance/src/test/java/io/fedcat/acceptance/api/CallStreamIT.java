package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import java.io.EOFException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Holds a node to model/README.md where the Java client would never take it. */
class CallStreamIT {
    private static final TableName WIDE = TableName.parse("a.wide");
    private static final byte[] COLD_CUT = Wanted.encode(List.of(new Wanted(WIDE, 0)));

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static LocalNode node;
    private static FedcatClient client;

    @BeforeAll
    static void start() {
        var cluster = TESTBED.cluster(1);
        node = cluster.node(0);
        client = TESTBED.client(cluster);
        List<ColumnSpec> columns = IntStream.range(0, 20_000)
                .mapToObj(i -> new ColumnSpec("a_rather_long_name_for_column_" + i, ColumnType.parse("long"), false))
                .toList();
        client.submit(Commit.of("ana", new CreateTable(WIDE, columns, List.of())))
                .join()
                .orThrow();
    }

    @Test
    void aBadBodyIsAnsweredAndTheStreamGoesOn() throws IOException {
        Random random = new Random(1);
        try (RawStream stream = RawStream.open(node)) {
            for (int id = 1; id <= 500; id++) {
                byte[] body = new byte[random.nextInt(2, 60)];
                random.nextBytes(body);
                body[0] |= 1;
                stream.send(id, id % 2 == 0 ? StreamRequest.Kind.CUT : StreamRequest.Kind.WRITE, body);
                StreamReply reply = stream.receive();
                assertThat(reply.id()).isEqualTo(id);
                assertThat(Json.read(reply.body(), Problem.class).code())
                        .isIn(ErrorCode.MALFORMED, ErrorCode.TOO_LARGE);
            }
            stream.send(0, StreamRequest.Kind.CUT, COLD_CUT);
            assertThat(stream.receive().status()).isEqualTo(200);
        }
    }

    @Test
    void aFrameThatIsTooLongClosesTheConnection() throws IOException {
        try (RawStream stream = RawStream.open(node)) {
            stream.send(new byte[] {0x7f, 0, 0, 0});
            assertThatThrownBy(stream::receive).isInstanceOf(EOFException.class);
        }
    }

    /** The node finds the cut and the end of the connection together. */
    @Test
    void aCutWhoseClientHasLeftIsNotCountedAsTurnedAway() throws IOException {
        List<String> before = turnedAway();
        try (RawStream stream = RawStream.open(node)) {
            node.freeze();
            stream.send(1, StreamRequest.Kind.CUT, COLD_CUT);
        } finally {
            node.thaw();
        }
        client.cut(WIDE).join();
        client.cut(WIDE).join();

        assertThat(turnedAway()).isNotEmpty().isEqualTo(before);
    }

    private static List<String> turnedAway() {
        return new String(
                        new Http(node)
                                .send(Call.get("/metrics"))
                                .join()
                                .response()
                                .body(),
                        UTF_8)
                .lines()
                .filter(line -> line.startsWith("fedcat_turned_away_total"))
                .toList();
    }

    /** The cuts asked for add up to more than the node's heap. */
    @Test
    void aClientThatDoesNotReadCannotFillTheNode() throws IOException {
        int requests = 3000;
        try (RawStream stream = RawStream.open(node)) {
            for (int id = 0; id < requests; id++) {
                stream.send(id, StreamRequest.Kind.CUT, COLD_CUT);
            }
            assertThat(client.cut(WIDE).join().table().schema().columns()).hasSize(20_000);

            Map<Long, Integer> statuses = new HashMap<>();
            while (statuses.size() < requests) {
                StreamReply reply = stream.receive();
                statuses.put(reply.id(), reply.status());
            }
            assertThat(new HashSet<>(statuses.values())).containsExactlyInAnyOrder(200, 503);
        }
    }
}
