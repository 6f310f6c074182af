package io.fedcat.harness.bench.thin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.harness.bench.check.Fingerprint;
import io.fedcat.harness.bench.check.Replay;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.workload.WorkloadFile;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private final TablePlan plan =
            TablePlan.of(WorkloadFile.parse("{}".getBytes(UTF_8)), "test").get(0);
    private final Table right = new Replay(plan.definition(new Draws(0)), 1, 1).table();
    private final Copies copies = new Copies(1);

    @Test
    void aWrongTableOfAVersionThatWasSeenDoesNotGetThatVersionsFingerprint() {
        assertThat(read(CutPart.WHOLE, right, null).fingerprint())
                .isEqualTo(Fingerprint.of(right).value());
        assertThat(read(CutPart.WHOLE, right, null).fingerprint())
                .isEqualTo(Fingerprint.of(right).value());

        assertThat(read(CutPart.WHOLE, withHigherEnd(right), null).fingerprint())
                .isNotEqualTo(Fingerprint.of(right).value());
    }

    @Test
    void aDifferenceIsAppliedToTheCopyThatWasHeld() {
        Table next = withHigherEnd(right);

        Copy copy = read(CutPart.DELTA, next, read(CutPart.WHOLE, right, null));

        assertThat(copy.fingerprint()).isEqualTo(Fingerprint.of(next).value());
    }

    @Test
    void aMissingTableIsAWrongAnswerAndSoIsUnchangedForAClientThatHoldsNothing() {
        assertThatThrownBy(() -> read(CutPart.ABSENT, right, null)).hasMessageContaining("ABSENT");
        assertThatThrownBy(() -> read(CutPart.UNCHANGED, right, null)).hasMessageContaining("UNCHANGED");
    }

    private Copy read(CutPart part, Table table, @Nullable Copy held) {
        return copies.read(plan, part.encode(right, table), held);
    }

    private static Table withHigherEnd(Table table) {
        Source log = table.source(TablePlan.LOG);
        LaneBounds lanes = log.lanes();
        return table.with(log.with(new LaneBounds(
                lanes.start(), lanes.end().with(7, lanes.end().get(7) + 1), lanes.revision())));
    }
}
