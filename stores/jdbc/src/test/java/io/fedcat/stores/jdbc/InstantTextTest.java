package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InstantTextTest {
    @Test
    void itIsTheTextThatEarlierReleasesStored() {
        InstantText text = new InstantText();
        LongStream.concat(
                        LongStream.of(0, Long.MIN_VALUE, Long.MAX_VALUE),
                        new Random(1).longs(2000).map(any -> any >> (any & 63)))
                .flatMap(micros ->
                        LongStream.of(micros, micros / 1000 * 1000, micros / 1_000_000 * 1_000_000, micros + 1))
                .forEach(micros -> {
                    int length = text.write(micros);
                    assertThat(new String(text.bytes(), 0, length, StandardCharsets.US_ASCII))
                            .isEqualTo(Instant.EPOCH
                                    .plus(micros, ChronoUnit.MICROS)
                                    .toString());
                });
    }
}
