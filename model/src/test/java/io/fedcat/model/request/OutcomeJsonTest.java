package io.fedcat.model.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeJsonTest {
    @Test
    void itWritesAndReadsWhatTheParserDoes() {
        for (Receipt receipt : List.of(
                new Receipt.Committed(0),
                new Receipt.Committed(1_234_567_890_123L),
                new Receipt.Committed(Long.MAX_VALUE),
                new Receipt.Released())) {
            Outcome<?> saved = new Outcome.Saved<>(receipt);
            assertThat(OutcomeJson.write(saved)).isEqualTo(Json.write(saved));
            assertThat(OutcomeJson.read(Json.write(saved))).isEqualTo(saved);
        }
    }

    @Test
    void aLaterReleaseMayAddAField() {
        String later = "{\"outcome\":\"saved\",\"receipt\":{\"type\":\"committed\",\"version\":7,\"more\":1}}";

        assertThat(OutcomeJson.read(later.getBytes(UTF_8))).isEqualTo(new Outcome.Saved<>(new Receipt.Committed(7)));
    }
}
