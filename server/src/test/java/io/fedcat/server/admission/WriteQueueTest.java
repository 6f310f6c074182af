package io.fedcat.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    private static final TableName BUSY = TableName.parse("a.busy");
    private static final TableName QUIET = TableName.parse("a.quiet");

    private final WriteQueue<String> backlog = new WriteQueue<>();

    @Test
    void aFloodedTableLeavesRoomAndTheNextEntryToAnother() {
        flood(BUSY, 100);

        assertThat(backlog.offer(QUIET, "quiet", 100)).isTrue();
        assertThat(backlog.take()).contains("quiet").hasSize(WriteQueue.MAX_IN_ENTRY);
    }

    @Test
    void aRenewalGoesFirstHoweverManyTablesAreFlooded() {
        IntStream.range(0, 20_000).forEach(i -> flood(new TableName("a", "t" + i), 100));

        assertThat(backlog.offer(QUIET, "quiet", 100)).isFalse();
        assertThat(backlog.offer(null, "renewal", 100)).isTrue();
        assertThat(backlog.take()).startsWith("renewal");
    }

    @Test
    void aFloodOfLargeRenewalsStarvesNoTable() {
        flood(null, 1 << 20);
        backlog.offer(QUIET, "quiet", 100);

        assertThat(backlog.take()).containsExactly("0", "quiet");
    }

    @Test
    void aTablesRequestsKeepTheirOrderAndGiveTheirRoomBack() {
        int admitted = flood(BUSY, 100_000);
        List<String> taken = new ArrayList<>();
        while (backlog.count() > 0) {
            taken.addAll(backlog.take());
        }

        assertThat(taken)
                .isEqualTo(
                        IntStream.range(0, admitted).mapToObj(Integer::toString).toList());
        assertThat(flood(BUSY, 100_000)).isEqualTo(admitted);
    }

    private int flood(@Nullable TableName table, long bytes) {
        int admitted = 0;
        while (backlog.offer(table, Integer.toString(admitted), bytes)) {
            admitted++;
        }
        return admitted;
    }
}
