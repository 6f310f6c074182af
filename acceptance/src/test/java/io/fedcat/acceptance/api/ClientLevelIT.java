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
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 12.3. Every table needs at least level 11, so a client that names 10 stands for one that is too old for a table. */
class ClientLevelIT {
    private static final String TOO_OLD = "10";

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void everyKindOfCutRefusesATableThatTheClientWouldMisread() throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).replicas(1));
        FedcatClient client = testbed.client(cluster);
        TableName table = Events.create(client, 1).name();
        client.submit(new TakePin("held", null, "test", 3_600_000)).join().orThrow();
        String listed = "/v1/cut?table=" + table;
        String flat = "/v1/tables/" + table + "/cut";
        List<Call> cuts = List.of(
                Call.get(listed),
                Call.get(flat),
                Call.get(listed + "&pin=held"),
                Call.get(flat + "?pin=held"),
                Call.get(listed).with("accept", CutPart.MEDIA_TYPE));

        for (LocalNode node : cluster.nodes()) {
            Http api = new Http(node);
            for (Call cut : cuts) {
                Answer refusal = api.ask(cut.with(Headers.LEVEL, TOO_OLD));
                assertThat(refusal.status()).as("%s", refusal).isEqualTo(404);
                assertThat(refusal.problem().message()).contains(table.toString(), "Upgrade this client");
                assertThat(api.ask(cut).status()).isEqualTo(200);
                assertThat(api.ask(cut.with(Headers.LEVEL, "99")).status()).isEqualTo(200);
                assertThat(api.ask(cut.with(Headers.LEVEL, "new")).status()).isEqualTo(400);
            }
            assertThat(streamedCut(node, table, "11").status()).isEqualTo(200);
            assertThat(new String(streamedCut(node, table, TOO_OLD).body(), UTF_8))
                    .contains("Upgrade this client");
        }
    }

    private static StreamReply streamedCut(LocalNode node, TableName table, String level) throws IOException {
        try (RawStream stream = RawStream.openWith(node, Headers.LEVEL + ": " + level + "\r\n")) {
            stream.send(1, StreamRequest.Kind.CUT, Wanted.encode(List.of(new Wanted(table, 0))));
            return stream.receive();
        }
    }
}
