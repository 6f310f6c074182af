package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.StreamRequest;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Principals that may not commit to a table flood every node with writes. An honest client that never retries must not notice. */
class ForbiddenFloodIT {
    private static final Commit SIXTEEN_ALTERS = new Commit(
            "eve", Collections.<Change>nCopies(16, new Alter(Events.NAME, 1, List.of(new SchemaEdit.Drop("weight")))));

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static Secured secured;
    private static List<LocalNode> nodes;
    private static List<Http> honest;
    private static Events events;
    private static String writer;
    private static long token;
    private static long end;

    @BeforeAll
    static void start() throws IOException {
        // An election would fail the honest calls too, and a busy test machine must not cause one.
        secured = Secured.start(TESTBED, builder -> builder.electionTimeout(Duration.ofSeconds(2)));
        nodes = secured.cluster().nodes();
        honest = nodes.stream().map(Http::new).toList();
        writer = secured.key("writer", Privilege.WRITE, "*");
        events = new Events(secured.client(() -> writer), Events.NAME, 1);
        token = events.claim(Events.LOG, ClaimKind.WRITE);
        honest.forEach(node -> node.cut(Events.NAME));
    }

    @Test
    void smallRequestsThatWouldReserveMuchMemory() throws Exception {
        Set<Integer> statuses = flood(
                SIXTEEN_ALTERS,
                200,
                secured.key("reader", Privilege.READ, "*"),
                secured.key("neighbour", Privilege.ADMIN, "elsewhere"));

        assertThat(statuses).containsOnly(403);
    }

    @Test
    void requestsOfTheLargestSize() throws Exception {
        List<SourceSpec> sources = IntStream.range(0, Limits.SOURCES_PER_TABLE)
                .mapToObj(i -> SourceSpec.files("s" + i, "?" + "token".repeat(200)))
                .toList();
        Change create =
                new CreateTable(Events.NAME, List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), sources);

        Set<Integer> statuses = flood(
                new Commit("eve", Collections.nCopies(240, create)), 1, secured.key("reader", Privilege.READ, "*"));

        assertThat(statuses).containsOnly(403);
    }

    @Test
    void aSmallWriteOverHttpIsToldWhichTableItLacksAGrantOn() {
        Call claim = Call.post(events.claimRequest(Events.LOG, ClaimKind.MOVE, false));

        Answer answer = honest.get(0).ask(claim.showing(secured.key("reader", Privilege.READ, "*")));

        assertThat(answer.status()).isEqualTo(403);
        assertThat(answer.problem().message()).contains("write on " + Events.NAME);
    }

    /** These are the only writes that a reader may make. */
    @Test
    void requestsAboutPins() throws Exception {
        Set<Integer> statuses =
                flood(new ReleasePin("p".repeat(1000)), 500, secured.key("reader", Privilege.READ, "*"));

        assertThat(statuses).as("logged, and over the quota").contains(409, 503);
    }

    /** Each principal may take half of the memory that is left, so a dozen would leave nothing. */
    @Test
    void uploadsThatAreNeverFinished() throws IOException {
        LocalNode node = nodes.get(0);
        for (int i = 0; i < 12; i++) {
            String reader = secured.key("reader" + i, Privilege.READ, "*");
            int bytes = Limits.REQUEST_BYTES >> (i / 5);
            Socket http = TESTBED.closing(RawStream.connect(node));
            String path = (i % 2 == 0 ? RequestKind.COMMIT : RequestKind.TAKE_PIN).path();
            http.getOutputStream()
                    .write("POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(path, reader, bytes)
                            .getBytes(UTF_8));
            http.getOutputStream().write(new byte[bytes - 1]);
            RawStream stream = TESTBED.closing(RawStream.open(node, reader));
            try {
                stream.send(ByteBuffer.allocate(bytes).putInt(bytes).array());
            } catch (IOException closedForLackOfRoom) {
                stream.close();
            }
        }

        assertServed(honest.get(0), Limits.REQUEST_BYTES - 1000);
    }

    /** Returns the statuses that the attackers got. */
    private static Set<Integer> flood(Request<?> write, int framesAtOnce, String... credentials) throws Exception {
        Call call = Call.post(write);
        byte[] frame = Submission.encode(RequestId.random(0), write);
        ByteWriter burst = new ByteWriter();
        for (int i = 0; i < framesAtOnce; i++) {
            new StreamRequest(i, StreamRequest.Kind.WRITE, false, frame).write(burst);
        }
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        AtomicBoolean over = new AtomicBoolean();
        List<Callable<Void>> attackers = new ArrayList<>();
        for (LocalNode node : nodes) {
            for (String credential : credentials) {
                Http http = new Http(node);
                attackers.add(() -> {
                    while (!over.get()) {
                        statuses.add(http.send(call.showing(credential)).join().status());
                    }
                    return null;
                });
                attackers.add(() -> {
                    try (RawStream stream = RawStream.open(node, credential)) {
                        while (!over.get()) {
                            stream.send(burst.toArray());
                            for (int i = 0; i < framesAtOnce; i++) {
                                statuses.add(stream.receive().status());
                            }
                        }
                    }
                    return null;
                });
            }
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Future<Void>> running = attackers.stream().map(threads::submit).toList();
        try {
            Checks.eventually("the flood has begun").until(() -> !statuses.isEmpty());
            Checks.throughout(() -> honest.forEach(node -> assertServed(node, 10_000)));
        } finally {
            over.set(true);
            threads.shutdown();
        }
        for (Future<Void> attacker : running) {
            attacker.get();
        }
        return statuses;
    }

    /** @param padding spaces after the commit, so that it needs some of the memory for large requests */
    private static void assertServed(Http node, int padding) {
        Call publish = Call.post(Commit.of("writer", events.publish(token, 0, end, end + 1)));
        Answer commit = node.send(Call.post(publish.uri(), publish.body() + " ".repeat(padding))
                        .showing(writer))
                .join();
        assertThat(commit.status()).as("%s", commit).isEqualTo(200);
        end++;
        Answer cut = node.send(Call.get("/v1/cut?table=" + Events.NAME).showing(writer))
                .join();
        assertThat(cut.status()).as("%s", cut).isEqualTo(200);
    }
}
