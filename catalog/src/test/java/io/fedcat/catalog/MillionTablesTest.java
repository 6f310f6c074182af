package io.fedcat.catalog;

import static io.fedcat.model.FormatLevel.LEVEL_12;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.Limits;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual says that a million tables need heaps of 12 GiB. Charges add up, so a sample shows whether that still holds. */
class MillionTablesTest {
    private static final int SAMPLE = 5000;
    private static final long SCALE = 1_000_000 / SAMPLE;

    @Test
    void theirDefinitionsManifestsAndClaimsFitTheBudgets() {
        Capacity capacity = new Capacity(1L << 40, 12L << 30, Capacity.NO_LIMIT, Capacity.NO_LIMIT);
        Fixture f = new Fixture();
        FleetWriters writers =
                new FleetWriters(SAMPLE, request -> f.submit(request).orThrow());
        for (int commit = 0; commit < 50_000; commit++) {
            f.submit(writers.next()).orThrow();
        }

        State state = f.catalog.state();
        long definitions = SCALE * state.tables().allDefinitions();
        long workingState = SCALE * state.tables().allWorkingState();
        assertThat(definitions).isLessThan(capacity.definitionBytes(workingState, LEVEL_12));
        assertThat(workingState).isLessThan(capacity.workingBytes(definitions, LEVEL_12));
        assertThat(SCALE * state.claims().charges().total()).isLessThan(capacity.claimBytes(LEVEL_12));
        assertThat(SCALE * state.claims().size()).isLessThan(Limits.claimedRuns(LEVEL_12));
    }

    @Test
    void namespacesAreListedByOneTableEach() {
        Fixture f = new Fixture();
        Stream.of("a.y", "a.z", "ab.x", "b.a", "b.m").forEach(name -> f.save(Fixture.create(TableName.parse(name), 1)));

        TableList page = f.catalog.onePerNamespace(TableName.parse("a.y"), 2, Rights.OF_ANYONE);

        assertThat(page.tables()).extracting(table -> table.name().toString()).containsExactly("ab.x", "b.a");
        assertThat(page.more()).isTrue();
    }
}
