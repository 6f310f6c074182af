package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Headers;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 12.3.  */
class ClientLevelIT {
    private static final String TOO_OLD = "16";

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aClientBelowLevel17IsRefusedEverything() throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).replicas(1));
        FedcatClient client = testbed.client(cluster);
        TableName table = Events.create(client, 1).name();
        client.submit(new TakePin("held", null, "test", 3_600_000)).join().orThrow();
        List<Call> cuts = new ArrayList<>(cutsOf(table));
        cuts.add(Call.get("/v1/clock"));

        for (LocalNode node : cluster.nodes()) {
            Http api = new Http(node);
            for (Call cut : cuts) {
                Answer refusal = api.ask(cut.with(Headers.LEVEL, TOO_OLD));
                assertThat(refusal.status()).as("%s", refusal).isEqualTo(404);
                assertThat(refusal.problem().message()).contains("level 17", "Upgrade this client");
                assertThat(api.ask(cut).status()).isEqualTo(200);
                assertThat(api.ask(cut.with(Headers.LEVEL, "99")).status()).isEqualTo(200);
                assertThat(api.ask(cut.with(Headers.LEVEL, "new")).status()).isEqualTo(400);
            }
            assertThat(streamedCut(node, table, "17").status()).isEqualTo(200);
            assertThat(api.ask(Call.get("/v1/stream").with(Headers.LEVEL, TOO_OLD))
                            .problem()
                            .message())
                    .contains("Upgrade this client");
        }
    }

    @Test
    void everyKindOfCutRefusesATableThatTheClientWouldMisread() throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).replicas(1));
        FedcatClient client = testbed.client(cluster);
        TableName table = TableName.parse("shop.orders");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                table,
                                List.of(
                                        new ColumnSpec("id", ColumnType.parse("long"), true),
                                        new ColumnSpec("lsn", ColumnType.parse("long"), false)),
                                List.of(
                                        SourceSpec.log("log", "/stores/log", 1),
                                        SourceSpec.files("files", "/stores/files")),
                                new UpsertSpec(List.of("lsn"), Upsert.Format.DEBEZIUM, 0))))
                .join()
                .orThrow();
        SchemaEdit add =
                new SchemaEdit.Add("note", ColumnType.parse("string"), false, 0, null, new SourcePosition(null, 5));
        long schemaId = client.cut(table).join().table().schema().id();
        client.submit(Commit.of("test", new Alter(table, schemaId, List.of(add))))
                .join()
                .orThrow();
        client.submit(new TakePin("held", null, "test", 3_600_000)).join().orThrow();

        for (LocalNode node : cluster.nodes()) {
            Http api = new Http(node);
            for (Call cut : cutsOf(table)) {
                for (Call misreading : List.of(cut, cut.with(Headers.LEVEL, "17"))) {
                    Answer refusal = api.ask(misreading);
                    assertThat(refusal.status()).as("%s", refusal).isEqualTo(404);
                    assertThat(refusal.problem().message()).contains(table.toString(), "Upgrade this client");
                }
                assertThat(api.ask(cut.with(Headers.LEVEL, "18")).status()).isEqualTo(200);
            }
            assertThat(streamedCut(node, table, "18").status()).isEqualTo(200);
            assertThat(new String(streamedCut(node, table, "17").body(), UTF_8)).contains("Upgrade this client");
        }
    }

    private static List<Call> cutsOf(TableName table) {
        String listed = "/v1/cut?table=" + table;
        String flat = "/v1/tables/" + table + "/cut";
        return List.of(
                Call.get(listed),
                Call.get(flat),
                Call.get(listed + "&pin=held"),
                Call.get(flat + "?pin=held"),
                Call.get(listed).with("accept", CutPart.MEDIA_TYPE));
    }

    private static StreamReply streamedCut(LocalNode node, TableName table, String level) throws IOException {
        try (RawStream stream = RawStream.openWith(node, Headers.LEVEL + ": " + level + "\r\n")) {
            stream.send(1, StreamRequest.Kind.CUT, Wanted.encode(List.of(new Wanted(table, 0))));
            return stream.receive();
        }
    }
}
