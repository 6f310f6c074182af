package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.model.error.ErrorCode.MALFORMED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandOffCountsTest {
    private Fixture f = new Fixture();

    @ParameterizedTest
    @ValueSource(strings = {"log", "rows"})
    void aCopyThatLacksOrDoublesRowsIsRefused(String source) {
        f.publish(source, 0, 100);

        f.refuse(MALFORMED, toFiles(source, 100, 60, 0), "add up to the 100", "found 60 and 0");
        f.refuse(MALFORMED, toFiles(source, 100, 101, 0));
        f.refuse(MALFORMED, toFiles(source, 100, 100, 1));

        f.save(toFiles(source, 100, 60, 40));
        assertThat(f.catalog.rowCounts(EVENTS).skipped().getOrDefault(source, 0L))
                .as("a row store's deleted rows are counted when they are deleted")
                .isEqualTo(source.equals("log") ? 40 : 0);
    }

    @Test
    void soIsOneIntoARowStore() {
        f.publish("log", 0, 100);
        Destination sixty =
                new Destination.ToRows("rows", f.claim("rows", ClaimKind.WRITE), List.of(LaneRange.of(0, 0, 60)));

        f.refuse(MALFORMED, handOff("log", 100, f.claim("log", ClaimKind.MOVE), sixty, 0));
        f.save(handOff("log", 100, f.claim("log", ClaimKind.MOVE), sixty, 40));
    }

    @Test
    void countsDoNotWrapAround() {
        List<LaneRange> ranges =
                List.of(LaneRange.of(0, 0, Long.MAX_VALUE), LaneRange.of(1, 0, Long.MAX_VALUE), LaneRange.of(2, 0, 3));
        ranges.forEach(range -> f.publish("log", range.lane(), range.to()));
        long token = f.claim("log", ClaimKind.MOVE);

        f.refuse(MALFORMED, new HandOff(EVENTS, "log", token, f.schemaId(), ranges, files(token, 1)));
    }

    @Test
    void aHandOffToNowhereNeedsNoCount() {
        f.publish("log", 0, 100);

        f.save(handOff("log", 100, f.claim("log", ClaimKind.MOVE), new Destination.Nowhere(), 0));
    }

    @Test
    void anEarlierWorkerIsToldToUpgradeAndOnlyOnceTheLevelHasRisen() {
        f.publish("rows", 0, 100);
        f.refuse(MALFORMED, toFiles("rows", 100, 99, 0), "upgrade those");

        f = new Fixture(FormatLevel.LEVEL_11);
        f.publish("rows", 0, 100);
        f.refuse(ErrorCode.WRONG_SOURCE_KIND, toFiles("rows", 100, 99, 1));
        f.save(toFiles("rows", 100, 99, 0));
    }

    private HandOff toFiles(String source, long to, long rows, long skipped) {
        long token = f.claim(source, ClaimKind.MOVE);
        return handOff(source, to, token, files(token, rows), skipped);
    }

    private static Destination files(long token, long rows) {
        return new Destination.ToFiles("files", FileToken.prefix(token) + "a", rows);
    }

    private HandOff handOff(String source, long to, long token, Destination into, long skipped) {
        return new HandOff(EVENTS, source, token, f.schemaId(), List.of(f.prefix(source, 0, to)), into, skipped);
    }
}
