package io.fedcat.catalog.simulation;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The choices within one action. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    boolean oneIn(int times) {
        return below(times) == 0;
    }

    <T> T pick(List<T> items) {
        return items.get(below(items.size()));
    }

    <T> Optional<T> anyOf(List<T> items) {
        return items.isEmpty() ? Optional.empty() : Optional.of(pick(items));
    }

    Optional<Source> source(Table table, SourceKind... kinds) {
        return anyOf(table.sources().stream()
                .filter(source -> List.of(kinds).contains(source.kind()))
                .toList());
    }

    /** One or two lanes. */
    int[] lanes(Source source) {
        return IntStream.generate(() -> below(source.lanes().count()))
                .limit(1 + below(2))
                .distinct()
                .toArray();
    }

    /** Mostly 0. Otherwise a writer has miscounted. */
    int slip() {
        return oneIn(25) ? 1 : 0;
    }
}
