package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalNode;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The limits of promise 8, by the document's own numbers: each can be reached, and none passed. */
class LimitsIT {
    private static final int DAY_MS = 86_400_000;

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void namesTextsLifetimesAndColumns() {
        Http api = new Http(testbed.cluster(1).node(0));

        assertLimit(api, 128, length -> creation("t".repeat(length), 1));
        assertLimit(api, 1024, length -> pin("p".repeat(length), DAY_MS));
        assertLimit(api, DAY_MS, ttl -> pin("job" + ttl, ttl));
        assertLimit(api, 32_768, columns -> creation("wide" + columns, columns));
    }

    @Test
    void livePins() {
        LocalNode node = testbed.cluster(1).node(0);
        FedcatClient client = testbed.client(node);
        for (int first = 0; first < 10_000; first += 500) {
            IntStream.range(first, first + 500)
                    .mapToObj(i -> client.submit(new TakePin("job" + i, null, "ana", DAY_MS)))
                    .toList()
                    .forEach(taken -> taken.join().orThrow());
        }
        TakePin oneMore = new TakePin("more", null, "ana", DAY_MS);

        assertThat(client.submit(oneMore).join())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.message()).contains("10000"));
        client.submit(new ReleasePin("job0")).join().orThrow();
        client.submit(oneMore).join().orThrow();
    }

    private static void assertLimit(Http api, int most, IntFunction<Call> request) {
        Answer beyond = api.ask(request.apply(most + 1));
        assertThat(beyond.problem().code()).as("%s", beyond).isIn(ErrorCode.MALFORMED, ErrorCode.TOO_LARGE);
        assertThat(beyond.problem().message()).contains("expected", Integer.toString(most));
        // Under one id, since a slow node may have saved an attempt that it answered with 503.
        Answer within = api.ask(request.apply(most).under(RequestId.random(0)));
        assertThat(within.status()).as("%s", within).isEqualTo(200);
    }

    private static Call pin(String name, int ttlMs) {
        return Call.post("/v1/pins", "{\"name\":\"%s\",\"holder\":\"ana\",\"ttl_ms\":%d}".formatted(name, ttlMs));
    }

    private static Call creation(String table, int columns) {
        String list = IntStream.range(0, columns)
                .mapToObj("{\"name\":\"c%d\",\"type\":\"int\"}"::formatted)
                .collect(Collectors.joining(","));
        return Call.post(
                "/v1/commits",
                "{\"author\":\"ana\",\"changes\":[{\"type\":\"create_table\",\"table\":\"a.%s\",\"columns\":[%s]}]}"
                        .formatted(table, list));
    }
}
