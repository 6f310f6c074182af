package io.fedcat.catalog.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RowLaneTest {
    /** Correction {@code i} names one position and makes revision {@code i + 1}. */
    @Property(tries = 300)
    void theStaircaseIsSmallAndNeverHidesACorrection(@ForAll("mostlyRising") List<Integer> positions) {
        RowLane lane = RowLane.UNTOUCHED;
        for (int i = 0; i < positions.size(); i++) {
            lane = lane.written(positions.get(i), i + 1L);
        }

        assertThat(lane.stairs()).hasSizeLessThanOrEqualTo(128);
        for (int copiedAt = 0; copiedAt < positions.size(); copiedAt++) {
            long lowest = Collections.min(positions.subList(copiedAt, positions.size()));
            long reported = lane.firstWrittenAfter(copiedAt);
            assertThat(reported).isBetween(positions.size() <= 128 ? lowest : 0, lowest);
        }
        assertThat(lane.firstWrittenAfter(positions.size())).isEqualTo(Long.MAX_VALUE);
    }

    @Provide
    Arbitrary<List<Integer>> mostlyRising() {
        return Arbitraries.integers()
                .between(0, 25)
                .list()
                .ofMinSize(40)
                .ofMaxSize(500)
                .map(jitter -> IntStream.range(0, jitter.size())
                        .mapToObj(i -> 10 * i + jitter.get(i))
                        .toList());
    }
}
