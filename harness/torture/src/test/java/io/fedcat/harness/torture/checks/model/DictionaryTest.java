package io.fedcat.harness.torture.checks.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Errand;
import io.fedcat.harness.torture.history.Event.Sent;
import io.fedcat.harness.torture.history.Tally;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DictionaryTest {
    private final Dictionary rows = new Dictionary();

    @Test
    void aReplayUndoesNeitherALaterRecordNorAStatement() {
        List<Sent.Entry> stream = List.of(
                new Sent.Entry(1, 0, 10L),
                new Sent.Entry(1, 1, 11L),
                new Sent.Entry(2, 2, 20L),
                new Sent.Entry(3, 3, 30L),
                new Sent.Entry(3, 4, null));
        stream.forEach(rows::publish);
        rows.apply(new Errand(Errand.Kind.ADD, List.of(1L, 3L), 5, 0));
        rows.apply(new Errand(Errand.Kind.DELETE, List.of(2L), 0, 0));
        stream.forEach(rows::publish);

        Tally.Counter left = new Tally.Counter(3);
        left.add(List.of(1, 16, 1));
        assertThat(rows.tallies()).isEqualTo(Map.of(0, left.tally()));
        assertThat(rows.matches(new Errand(Errand.Kind.INSERT, List.of(1L, 2L), 0, 0)))
                .containsExactly(2L);
    }
}
