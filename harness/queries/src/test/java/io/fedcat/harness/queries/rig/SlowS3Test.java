package io.fedcat.harness.queries.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fedcat.local.net.Port;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowS3Test {
    @Test
    void aTailKeepsTheMedianAndHasFiveTimesThatAtItsP99() {
        RandomGenerator random = new SplittableRandom(1);
        long[] delays = LongStream.generate(() -> SlowS3.Delays.LOGNORMAL.drawMs(70, random))
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(delays[50_000]).isBetween(68L, 72L);
        assertThat(delays[99_000]).isBetween(335L, 365L);
    }

    @Test
    void requestsAreCountedByTheirFolderAndBilledByTheirKind() {
        Vertx vertx = Vertx.vertx();
        try {
            int origin = vertx.createHttpServer()
                    .requestHandler(request -> request.response().end())
                    .listen(0, Port.HOST)
                    .await()
                    .actualPort();
            SlowS3 proxy = new SlowS3(vertx, URI.create("http://" + Port.HOST + ":" + origin));
            proxy.delay(SlowS3.Delays.FIXED);
            int port = URI.create(
                            Objects.requireNonNull(proxy.inFrontOf(Map.of()).get("s3.endpoint")))
                    .getPort();
            HttpClient client = vertx.createHttpClient();
            Map.of(
                            "/lake/t1/data/a", HttpMethod.HEAD,
                            "/lake?list-type=2&prefix=t1%2Fdata%2F", HttpMethod.GET,
                            "/lake/t2/b", HttpMethod.PUT,
                            "/lake?delete", HttpMethod.POST)
                    .forEach((path, method) -> client.request(method, port, Port.HOST, path)
                            .compose(request -> request.send())
                            .await());

            assertThat(proxy.requestsByFolder())
                    .isEqualTo(Map.of(
                            "t1",
                            new S3Requests(1, 1, 0, 0),
                            "t2",
                            new S3Requests(0, 0, 1, 0),
                            "",
                            new S3Requests(0, 0, 0, 1)));
            assertThat(proxy.requests().dollarsAMonth(2.592)).isCloseTo(10.4, within(1e-6));
        } finally {
            vertx.close().await();
        }
    }
}
