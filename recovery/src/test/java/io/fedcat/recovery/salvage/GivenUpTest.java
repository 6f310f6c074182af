package io.fedcat.recovery.salvage;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Json;
import io.fedcat.recovery.salvage.GivenUp.Stretch;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GivenUpTest {
    @Test
    void itHasThePositionsOfEverySalvageThatAreStillInTheLane() {
        GivenUp both = GivenUp.NOTHING.plus(7, Set.of(1L, 4L, 5L, 6L), 0).plus(9, Set.of(5L, 7L, 9L), 3);

        assertThat(both.revision()).isEqualTo(9);
        assertThat(both.stretches()).containsExactly(new Stretch(4, 8), new Stretch(9, 10));
        assertThat(LongStream.range(0, 12).filter(both::contains)).containsExactly(4L, 5L, 6L, 7L, 9L);
    }

    @Test
    void scatteredPositionsFitANoteAndNoneIsForgotten() {
        long first = Long.MAX_VALUE / 2;
        Set<Long> positions = LongStream.range(0, 3 * GivenUp.MOST_STRETCHES)
                .mapToObj(i -> first + i * i * 2)
                .collect(toSet());

        GivenUp noted = GivenUp.NOTHING.plus(7, positions, 0);

        assertThat(Json.write(noted).length).isLessThan(Limits.NOTE_BYTES);
        assertThat(noted.stretches()).hasSize(GivenUp.MOST_STRETCHES);
        assertThat(positions).allMatch(noted::contains);
    }
}
