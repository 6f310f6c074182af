package io.fedcat.engines.flight.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.engines.duckdb.SqlOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private final Admission admission =
            new Admission(new QueryLimits(2, SqlOptions.forThreads(1), 1, Duration.ofMillis(1)), true);

    @Test
    void aPrincipalHasHalfOfTheSlotsInAllItsCalls() {
        Admission.Held taken = admission.open("mallory").awaitSlot();

        assertThatThrownBy(() -> admission.open("mallory").awaitSlot()).hasMessageContaining("too many queries");
        admission.open("ana").awaitSlot().close();

        taken.close();
        admission.open("mallory").awaitSlot().close();
    }

    @Test
    void statementsLeaveHalfOfTheSlotsToQueries() {
        Admission.Share all =
                new Admission(new QueryLimits(2, SqlOptions.forThreads(1), 1, Duration.ofMillis(1)), false).open("all");
        Admission.Held taken = all.awaitSlotOfStatement();

        assertThatThrownBy(all::awaitSlotOfStatement).hasMessageContaining("too many queries");
        all.awaitSlot().close();
        taken.close();
        all.awaitSlotOfStatement().close();
    }

    @Test
    void aPrincipalsOpenCallsAreBoundedAndKeepNobodyElseOut() {
        List<Admission.Share> calls =
                Stream.generate(() -> admission.open("mallory")).limit(32).toList();

        assertThatThrownBy(() -> admission.open("mallory")).hasMessageContaining("too many queries");
        admission.open("ana").close();

        calls.get(0).close();
        admission.open("mallory").close();
    }
}
