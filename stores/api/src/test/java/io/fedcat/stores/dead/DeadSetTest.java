package io.fedcat.stores.dead;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.model.change.LaneRange;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DeadSetTest {
    @Test
    void aRunThatIsCutShortCanBeStored() throws IOException {
        DeadSet.Builder run = new DeadSet.Builder();
        run.add("log", LaneRange.of(0, 0, 8));
        DeadSet first = run.build().renamed("log", lane -> 1, "again");

        assertThat(DeadSet.decode(first.encode()).contains(new Origin("again", 0, 0)))
                .isTrue();
    }
}
