package io.fedcat.acceptance.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.Problem;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/** A node's reply to a call, and how long it took. */
public record Answer(Call call, HttpResponse<byte[]> response, Duration took) {
    public int status() {
        return response.statusCode();
    }

    public Optional<String> header(String name) {
        return response.headers().firstValue(name);
    }

    public String text() {
        return new String(response.body(), UTF_8);
    }

    /** The body of a 200. */
    public <T> T as(Class<T> type) {
        assertThat(status()).as("%s", this).isEqualTo(200);
        return Json.read(response.body(), type);
    }

    /** The code and message of a problem or of a refusal. */
    public Problem problem() {
        assertThat(status()).as("%s", this).isGreaterThanOrEqualTo(400);
        return Json.readReply(response.body(), Problem.class);
    }

    @Override
    public String toString() {
        return "%s at %s -> %d %.600s".formatted(call, response.uri().getAuthority(), status(), text());
    }
}
