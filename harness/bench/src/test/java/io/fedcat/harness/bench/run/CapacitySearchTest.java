package io.fedcat.harness.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.report.Capacity;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitySearchTest {
    private final List<Capacity.Verdict> verdicts = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(doubles = {130_000, 115_000, 60_000, 4000})
    void aRateThatPassesOnlyShortTriesIsNotReported(double sustainable) {
        double found = search(attempt -> attempt.cutsPerS() <= (attempt.hold() ? sustainable : 130_000));

        assertThat(found).isBetween(sustainable / 1.11, sustainable);
    }

    @Test
    void aSteadySystemIsHeldOnce() {
        search(attempt -> attempt.cutsPerS() <= 130_000);

        assertThat(verdicts).filteredOn(Capacity.Verdict::hold).hasSize(1);
    }

    @Test
    void aRateThatFailedOnceGetsNoSecondChance() {
        double found = search(attempt -> verdicts.size() != 1);

        assertThat(found).isLessThan(verdicts.get(1).cutsPerS());
    }

    @Test
    void aSystemThatHoldsNoRateHasNoCapacity() {
        assertThat(search(attempt -> !attempt.hold() && attempt.cutsPerS() <= 130_000))
                .isZero();
    }

    private double search(Predicate<CapacitySearch.Try> passes) {
        Optional<CapacitySearch.Try> next = Optional.of(new CapacitySearch.Try(50_000, false));
        while (next.isPresent()) {
            CapacitySearch.Try attempt = next.get();
            verdicts.add(new Capacity.Verdict(
                    attempt.cutsPerS(),
                    new Window(0, 1),
                    attempt.hold(),
                    0,
                    true,
                    0,
                    false,
                    false,
                    passes.test(attempt)));
            assertThat(verdicts).hasSizeLessThan(30);
            next = CapacitySearch.next(verdicts);
        }
        return Capacity.highestPassed(verdicts, Capacity.Verdict::hold);
    }
}
