package io.fedcat.harness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.simulation.steps.Rebuilding;
import io.fedcat.harness.simulation.steps.RebuildingWithoutAKey;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationLongIT {
    /** They take about a minute. */
    private static final int SEEDS = 30;

    private static final int KEYED_SEEDS = 12;

    @Test
    void theFirstSeedsPassAndReachEveryKindOfFault() {
        Map<String, Long> counts = new TreeMap<>();
        for (long seed = 1; seed <= SEEDS; seed++) {
            Result result = Simulator.play(seed);
            assertThat(result.failure())
                    .as("harness/simulation/run --from %s --seeds 1 --trace", seed)
                    .isEmpty();
            result.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
        }
        assertThat(counts)
                .containsKeys(
                        "CRASH",
                        "FREEZE",
                        "STALL",
                        "STORE_FAILURE",
                        "LOST_MESSAGE",
                        "stores gone back",
                        "restores that passed",
                        "salvages",
                        "snapshots of a busy front",
                        "sweeps",
                        "edits beside a correction",
                        "late reads",
                        "pinned cuts read through the cache",
                        "bad records",
                        "later rows sought",
                        "discards");
    }

    @Test
    void keyedTablesStayEqualToADictionary() {
        for (long seed = -1; seed >= -KEYED_SEEDS; seed--) {
            assertPasses(seed);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-89, 52, 84, 91})
    void seedsThatOnceFailedPass(long seed) {
        assertPasses(seed);
    }

    @Test
    void followingAnExportRebuildsTheTable() {
        Set<String> reached = new TreeSet<>();
        for (int number = -8; number < 16; number++) {
            long seed = number < 0 ? number + 1 - Rebuilding.FIRST_SEED : number + Rebuilding.FIRST_SEED;
            Result result = Simulator.play(seed);
            assertThat(result.failure())
                    .as("harness/simulation/run --from %s --seeds 1 --trace", seed)
                    .isEmpty();
            reached.addAll(result.counts().keySet());
        }
        assertThat(reached)
                .contains(
                        "NEWEST_BACKUP",
                        "OLD_BACKUP",
                        "CATALOG_GOES_BACK",
                        "relocations",
                        "loads",
                        "edits",
                        "bad records",
                        "exports ingested",
                        "hidden places that failed an export");
    }

    @Test
    void soItDoesTimeAfterTimeWithoutAKey() {
        Set<String> reached = new TreeSet<>();
        for (int number = 0; number < 12; number++) {
            reached.addAll(assertPasses(RebuildingWithoutAKey.FIRST_SEED + number)
                    .counts()
                    .keySet());
        }
        assertThat(reached).contains("salvages", "restores that passed", "updates that left a row equal");
    }

    private static Result assertPasses(long seed) {
        Result result = Simulator.play(seed);
        assertThat(result.failure())
                .as("harness/simulation/run --from %s --seeds 1 --trace", seed)
                .isEmpty();
        return result;
    }
}
