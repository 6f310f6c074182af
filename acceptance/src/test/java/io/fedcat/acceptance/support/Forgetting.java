package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes a cluster forget outcomes without a wait of 15 minutes, by filling its memory for them with large ones. */
public final class Forgetting {
    private static final int REQUESTS_AT_ONCE = 32;

    private Forgetting() {}

    /** Returns once a request, which must have been decided under that id, is answered as forgotten. */
    public static void force(FedcatClient client, RequestId id, Request<?> request) {
        RenewClaims neverGranted = new RenewClaims(
                LongStream.range(0, RenewClaims.MAX_TOKENS).map(i -> -i).boxed().toList());
        Outcome<?> first = client.submit(id, request).join();
        Outcome<?> last = eventually("the outcome is forgotten")
                .until(
                        () -> {
                            Stream.generate(() -> client.submit(neverGranted))
                                    .limit(REQUESTS_AT_ONCE)
                                    .toList()
                                    .forEach(CompletableFuture::join);
                            return client.submit(id, request).join();
                        },
                        outcome -> !outcome.equals(first));
        assertThat(last)
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.forgotten()).isTrue());
    }
}
