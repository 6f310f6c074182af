package io.fedcat.harness.queries.scans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class QueryTest {
    private static final Events EVENTS = new Events(30, 10, 8, 4, 100);
    private static final Query TOTAL = Query.all(Query.Shape.TOTAL);
    private static final long WEIGHT =
            LongStream.range(0, 40).map(Events::weight).sum();

    @Test
    void aMissingOrDoubledRowIsAWrongAnswer() {
        assertThat(accepts(40, WEIGHT, 0)).isTrue();
        assertThat(accepts(39, WEIGHT - Events.weight(7), 0)).isFalse();
        assertThat(accepts(41, WEIGHT + Events.weight(7), 0)).isFalse();
    }

    @Test
    void aCorrectionMustShowOnceItIsSavedAndMayShowBefore() {
        assertThat(accepts(40, WEIGHT + Corrections.ADDED_WEIGHT, 0)).isTrue();
        assertThat(accepts(40, WEIGHT, 1)).isFalse();
        assertThat(accepts(40, WEIGHT + 2 * Corrections.ADDED_WEIGHT, 1)).isFalse();
    }

    private static boolean accepts(long count, long weight, int certain) {
        List<List<@Nullable Object>> rows = List.of(Arrays.asList(count, (double) weight));
        return TOTAL.isAnsweredBy(rows, EVENTS, id -> true, 40, List.of(35L), certain);
    }
}
