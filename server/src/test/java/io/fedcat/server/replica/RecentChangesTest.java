package io.fedcat.server.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
    private static final int PLENTY = Integer.MAX_VALUE;

    private long nanos;
    private final RecentChanges tail = new RecentChanges(1 << 20, () -> nanos, () -> true);

    @Test
    void everyRangeComesBackWholeAcrossPagesAndGapsInTheIndexes() {
        LongStream.rangeClosed(1, 40).forEach(each -> add(2 * each, each == 17 ? 100_000 : 9000));

        for (long after = 0; after <= 80; after++) {
            for (long through = after; through <= 80; through++) {
                assertThat(indexes(tail.read(after, through, PLENTY)))
                        .isEqualTo(LongStream.rangeClosed(after + 1, through)
                                .filter(index -> index % 2 == 0)
                                .boxed()
                                .toList());
            }
        }
    }

    @Test
    void aRunThatIsCutShortSaysWhereItEnds() {
        LongStream.rangeClosed(1, 40).forEach(index -> add(index, 9000));

        RecentChanges.Run run = requireNonNull(tail.read(5, 40, 20_000));

        assertThat(indexes(run)).containsExactly(6L, 7L, 8L);
        assertThat(run.through()).isEqualTo(8);
    }

    @Test
    void itNeverAnswersWithAGapOnceItHasDroppedEntriesOrSkippedThem() {
        LongStream.rangeClosed(1, 400).forEach(index -> add(index, 9000));
        assertThat(tail.read(200, 400, PLENTY)).isNull();
        assertThat(indexes(tail.read(300, 400, PLENTY))).hasSize(100);

        tail.restartAfter(500);
        add(501, 10);

        assertThat(tail.read(499, 501, PLENTY)).isNull();
        assertThat(indexes(tail.read(500, 501, PLENTY))).containsExactly(501L);
    }

    @Test
    void itForgetsOldEntriesLongBeforeItIsFull() {
        for (long minute = 1; minute <= 4; minute++) {
            add(minute, 200_000);
            nanos += TimeUnit.SECONDS.toNanos(61);
        }
        add(5, 200_000);

        assertThat(tail.read(1, 5, PLENTY)).isNull();
        assertThat(indexes(tail.read(2, 5, PLENTY))).containsExactly(3L, 4L, 5L);
    }

    private void add(long index, int size) {
        tail.add(index, ByteBuffer.allocate(size).putLong(size - Long.BYTES, index));
    }

    private static List<Long> indexes(RecentChanges.@Nullable Run run) {
        List<Long> indexes = new ArrayList<>();
        requireNonNull(run).forEach(0, (index, entry) -> {
            assertThat(entry.getLong(entry.limit() - Long.BYTES)).isEqualTo(index);
            indexes.add(index);
        });
        return indexes;
    }
}
