package io.fedcat.engines.rest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    private final RequestMemory memory = new RequestMemory(1200);

    @Test
    void aCredentialThatHoldsItsShareIsRefusedUntilItsRepliesHaveLeft() {
        RequestMemory.Account unread = memory.open("greedy");
        unread.raiseTo(150);

        assertThatThrownBy(() -> memory.open("greedy").raiseTo(1)).hasMessageContaining("expected memory");
        memory.open("other").raiseTo(1);

        unread.close();
        memory.open("greedy").raiseTo(1);
    }

    @Test
    void theCallersOfOneTableLeaveRoomForAnother() {
        TableName hung = TableName.parse("a.hung");
        for (int i = 0; i < 10; i++) {
            memory.open("shared").raiseTo(10, hung);
        }

        assertThatThrownBy(() -> memory.open("shared").raiseTo(10, hung)).hasMessageContaining("expected memory");
        memory.open("shared").raiseTo(10, TableName.parse("a.sound"));
    }

    @Test
    void manyCredentialsTogetherAreBoundedToo() {
        List.of("a", "b", "c", "d")
                .forEach(credential -> memory.open(credential).raiseTo(100));

        assertThatThrownBy(() -> memory.open("e").raiseTo(1)).hasMessageContaining("expected memory");
    }

    @Test
    void aRequestThatTimedOutHoldsNothingWhenItsWorkEnds() {
        RequestMemory.Account timedOut = memory.open("slow");
        timedOut.close();
        timedOut.raiseTo(1000);

        memory.open("slow").raiseTo(1);
    }
}
