package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Conditional requests and compression, on both routes that give a cut as JSON. */
class JsonCutsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    private Http http;
    private Events events;
    private Events other;
    private List<Call> routes;

    @BeforeEach
    void start() {
        LocalNode node =
                testbed.cluster(builder -> builder.nodes(1).eventLoops(1)).node(0);
        http = new Http(node);
        events = Events.create(testbed.client(node), 256);
        other = Events.create(events.client(), 256);
        routes = List.of(
                Call.get("/v1/tables/" + events.name() + "/cut"),
                Call.get("/v1/cut?table=" + other.name() + "&table=" + events.name()));
    }

    @Test
    void aClientThatHoldsTheTablesLearnsOnlyTheFreshVersionUntilOneChanges() {
        for (Call route : routes) {
            Call conditional =
                    route.with("if-none-match", http.ask(route).header("etag").orElseThrow());
            long unrelated = Events.create(events.client(), 1).firstSchemaId();

            Answer unchanged = http.ask(conditional);
            events.save(events.addColumn("c" + unrelated));
            Answer changed = http.ask(conditional);

            assertThat(unchanged.status()).isEqualTo(304);
            assertThat(unchanged.header("fedcat-version")).hasValue(Long.toString(unrelated));
            assertThat(unchanged.header("fedcat-pinned-for-ms")).hasValue("600000");
            assertThat(changed.status()).isEqualTo(200);
            assertThat(changed.text()).contains("\"c" + unrelated + "\"");
        }
    }

    @Test
    void aCompressedCutIsTheSameCut() throws IOException {
        events.fillLog(1_000_000);
        for (Call route : routes) {
            byte[] plain = http.ask(route).response().body();

            Answer compressed = http.ask(route.with("accept-encoding", "br, gzip;q=0.5"));
            Answer declined = http.ask(route.with("accept-encoding", "gzip;q=0"));

            assertThat(compressed.header("content-encoding")).hasValue("gzip");
            assertThat(compressed.response().body()).hasSizeLessThan(plain.length / 2);
            assertThat(new GZIPInputStream(
                            new ByteArrayInputStream(compressed.response().body())))
                    .hasBinaryContent(plain);
            assertThat(declined.response().body()).isEqualTo(plain);
        }
    }
}
