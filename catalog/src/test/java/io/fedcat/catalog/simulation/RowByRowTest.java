package io.fedcat.catalog.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.RandomDistribution;
import net.jqwik.api.Tuple;
import net.jqwik.api.statistics.Statistics;

class RowByRowTest {
    private static final List<String> SAVED = List.of(
            "create",
            "drop",
            "attach",
            "detach",
            "add lanes",
            "publish to log",
            "publish to rows",
            "correct",
            "seal",
            "hand off log to files",
            "hand off rows to files",
            "hand off log to rows",
            "hand off nothing",
            "fold",
            "compact",
            "alter: Add",
            "alter: Drop",
            "alter: Rename",
            "alter: Widen",
            "alter: Remap",
            "alter twice",
            "2 changes to 1 tables",
            "2 changes to 2 tables",
            "retried",
            "forgotten");

    private static final List<String> REFUSED = List.of(
            "claim_ended",
            "claim_held",
            "claim_mismatch",
            "bound_behind",
            "bound_ahead",
            "schema_changed",
            "range_corrected",
            "row_left",
            "row_sealed",
            "snapshot_moved",
            "foreign_file",
            "source_not_empty",
            "below_horizon");

    /** For a longer search, run it with {@code -Djqwik.tries.default=50000}. */
    @Property
    void everyRetainedVersionShowsEachRowOnceWithItsValues(@ForAll("actions") List<Action> actions) {
        Simulation.run(actions).forEach(Statistics::collect);

        // A generator that never gets a hand-off saved, or refused, would pass while testing nothing.
        Statistics.coverage(checker -> Stream.concat(SAVED.stream(), REFUSED.stream())
                .forEach(event -> checker.check(event).count(runs -> runs > 0)));
    }

    @Property(tries = 400)
    void soDoesItWhileLogsLeaveAndReturn(@ForAll("comingsAndGoings") List<Action> actions) {
        Statistics.collect(Simulation.run(actions).contains("attach again"));
        Statistics.coverage(checker -> checker.check(true).count(runs -> runs > 0));
    }

    @Provide
    Arbitrary<List<Action>> actions() {
        return actionsBy(kind -> kind.weight);
    }

    @Provide
    Arbitrary<List<Action>> comingsAndGoings() {
        return actionsBy(kind -> switch (kind) {
            case ATTACH, DETACH -> kind.weight * 8;
            case HAND_OFF -> kind.weight * 4;
            default -> kind.weight;
        });
    }

    private static Arbitrary<List<Action>> actionsBy(ToIntFunction<Action.Kind> weight) {
        List<Tuple.Tuple2<Integer, Action.Kind>> weights = Arrays.stream(Action.Kind.values())
                .map(kind -> Tuple.of(weight.applyAsInt(kind), kind))
                .toList();
        Arbitrary<Long> seeds = Arbitraries.randomValue(Random::nextLong);
        return Combinators.combine(Arbitraries.frequency(weights), seeds)
                .as(Action::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(400)
                .withSizeDistribution(RandomDistribution.uniform());
    }
}
