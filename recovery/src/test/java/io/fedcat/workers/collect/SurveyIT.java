package io.fedcat.workers.collect;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.turn.TableClient;
import org.junit.jupiter.api.Test;

class SurveyIT extends OnOwnCatalog {
    @Test
    void aCutThatAnotherCollectorHasFreedIsNoLoss() {
        Steps steps = new Steps();
        WorkerContext slow = shipments.context("slow", steps);
        shipments.handOff(10);
        shipments.fold();
        Retention retention = new TableClient(slow).retention();
        Table cut = shipments.table();
        shipments.handOff(10);
        shipments.fold();
        awaitHorizon();
        shipments.collect();

        assertThat(Survey.of(slow, cut, retention, SurveyScope.whole())).isEmpty();

        assertThat(steps.of(Step.FAILED))
                .map(Event::detail)
                .singleElement()
                .asString()
                .contains("outlasted the catalog's retention")
                .doesNotContain("MissingData");
        shipments.assertExact();
    }
}
