package io.fedcat.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteQueueTest {
    private static final TableName BUSY = TableName.parse("a.busy");
    private static final TableName QUIET = TableName.parse("a.quiet");

    private final WriteQueue<String> backlog = new WriteQueue<>(1L << 30);

    @Test
    void aFloodedTableLeavesRoomAndTheNextEntryToAnother() {
        flood(BUSY, 100);

        assertThat(backlog.offer(QUIET, "quiet", 100, 0)).isTrue();
        assertThat(backlog.take()).contains("quiet").hasSize(WriteQueue.MAX_IN_ENTRY);
    }

    @Test
    void aRenewalGoesFirstHoweverManyTablesAreFlooded() {
        IntStream.range(0, 20_000).forEach(i -> flood(new TableName("a", "t" + i), 100));

        assertThat(backlog.offer(QUIET, "quiet", 100, 0)).isFalse();
        assertThat(backlog.offer(null, "renewal", 100, 0)).isTrue();
        assertThat(backlog.take()).startsWith("renewal");
    }

    @Test
    void aFloodOfLargeRenewalsStarvesNoTable() {
        flood(null, 1 << 20);
        backlog.offer(QUIET, "quiet", 100, 0);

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

    /** Twice as many writers as the queue has room for. Each one's next write comes just as there is room, before any retry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30_000})
    void noWriteStarvesBehindNewerOnes(int tables) {
        int writers = 30_000;
        RefusedWrites refused = new RefusedWrites(64 << 20);
        long[] since = new long[writers];
        Deque<Integer> toSend =
                new ArrayDeque<>(IntStream.range(0, writers).boxed().toList());
        long beat = TimeUnit.MILLISECONDS.toNanos(100);
        long now = 0;
        for (; now < 100 * beat; now += beat) {
            for (int left = toSend.size(); left > 0; left--) {
                int writer = toSend.removeFirst();
                RequestId id = new RequestId(since[writer], "w" + writer);
                TableName table = new TableName("a", "t" + writer % tables);
                if (backlog.offer(table, Integer.toString(writer), 100, refused.seniority(id, now))) {
                    refused.remove(id);
                } else {
                    refused.add(id, now);
                    toSend.addLast(writer);
                }
            }
            for (int entry = 0; entry < 6; entry++) {
                for (String saved : backlog.take()) {
                    since[Integer.parseInt(saved)] = now + 1;
                    toSend.addFirst(Integer.parseInt(saved));
                }
            }
        }

        long inTurn = beat * writers / (6 * WriteQueue.MAX_IN_ENTRY);
        assertThat(now - Arrays.stream(since).min().orElseThrow()).isLessThan(2 * inTurn);
    }

    @Test
    void floodsThatHaveWaitedLongStillLeaveRoomForANewTable() {
        for (int round = 0; round < 2_000; round++) {
            for (int table = 0; table < 50; table++) {
                backlog.offer(new TableName("a", "t" + table), "flood", 100, 0.99);
            }
        }

        assertThat(backlog.offer(QUIET, "quiet", 100, 0)).isTrue();
    }

    private int flood(@Nullable TableName table, long bytes) {
        int admitted = 0;
        while (backlog.offer(table, Integer.toString(admitted), bytes, 0)) {
            admitted++;
        }
        return admitted;
    }
}
