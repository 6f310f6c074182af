package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Heaps;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 8.3: replies cannot exhaust a node's memory, however large they are and however slowly clients read them. */
class LargeRepliesIT {
    /** Each takes about 1 MB in memory and 5 MB as JSON, on a node with a heap of 256 MiB. */
    private static final List<TableName> TABLES =
            IntStream.range(0, 48).mapToObj(i -> new TableName("wide", "t" + i)).toList();

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    @SuppressWarnings("NullAway.Init")
    private static LocalNode node;

    @SuppressWarnings("NullAway.Init")
    private static FedcatClient client;

    @BeforeAll
    static void createWideTables() {
        node = TESTBED.cluster(builder -> builder.nodes(1).heap("256m")).node(0);
        client = TESTBED.client(node);
        List<ColumnSpec> columns = IntStream.range(0, 5000)
                .mapToObj(i -> new ColumnSpec("c" + i, ColumnType.parse("int"), i == 0))
                .toList();
        List<SourceSpec> sources = IntStream.range(0, 16)
                .mapToObj(i -> SourceSpec.rows("s" + i, "/s" + i, 1))
                .toList();
        Heaps.overfill(node, () -> {
            for (TableName name : TABLES) {
                client.submit(Commit.of("ana", new CreateTable(name, columns, sources)))
                        .join()
                        .orThrow();
            }
        });
    }

    @Test
    void aCutThatCannotFitIsRefusedWithAdvice() {
        Call cut = Call.get(pathOf(TABLES));
        for (Call form : List.of(cut, cut.with("accept", CutPart.MEDIA_TYPE))) {
            Answer answer = new Http(node).ask(form);

            assertThat(answer.problem().code()).isEqualTo(ErrorCode.TOO_LARGE);
            assertThat(answer.problem().message()).contains("fewer tables", "larger heap");
        }
    }

    @Test
    void cutsThatFitOneByOneAreServedWhenAClientMergesThem() {
        FedcatClient merging = TESTBED.client(node);
        // On its loop, so that all but the first are waiting when the first is answered.
        List<CompletableFuture<PinnedCut>> cuts = CompletableFuture.supplyAsync(
                        () -> TABLES.stream().map(merging::cut).toList(), merging.eventLoop())
                .join();

        assertThat(cuts.stream().map(cut -> cut.join().table().name())).containsExactlyElementsOf(TABLES);
    }

    @Test
    void aLargeCutThatFitsIsTheSameOnEveryRoute() {
        Cut expected = client.cut(TABLES.get(0)).join().cut();
        Answer flat = new Http(node).ask(Call.get("/v1/tables/wide.t0/cut"));

        assertThat(new Http(node).cut(TABLES.get(0)).tables()).isEqualTo(expected.tables());
        assertThat(flat.text()).startsWith("{\"version\":" + expected.version() + ",\"pinned_for_ms\":600000,");
        assertThat(Json.readReply(flat.response().body(), Table.class)).isEqualTo(expected.table());
    }

    /** Together these clients ask for several times the heap. */
    @Test
    void clientsThatStopReadingNeitherFillTheNodeNorKeepItsRoom() throws IOException {
        byte[] request = ("GET " + pathOf(TABLES.subList(0, 2)) + " HTTP/1.1\r\nHost: x\r\n\r\n").getBytes(UTF_8);
        byte[] wanted = Wanted.encode(
                TABLES.subList(0, 12).stream().map(name -> new Wanted(name, 0)).toList());
        for (int i = 0; i < 60; i++) {
            Socket socket = TESTBED.closing(RawStream.connect(node));
            socket.getOutputStream().write(request);
            RawStream stream = TESTBED.closing(RawStream.open(node));
            stream.send(1, StreamRequest.Kind.CUT, wanted);
        }

        assertThat(new Http(node)
                        .ask(Call.get(pathOf(TABLES.subList(2, 4))))
                        .as(Cut.class)
                        .tables())
                .hasSize(2);
        assertThat(client.cut(TABLES.subList(20, 30)).join().cut().tables()).hasSize(10);
        assertThat(node.isRunning()).isTrue();
    }

    private static String pathOf(List<TableName> tables) {
        return "/v1/cut?" + tables.stream().map(name -> "table=" + name).collect(joining("&"));
    }
}
