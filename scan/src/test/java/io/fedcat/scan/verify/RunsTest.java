package io.fedcat.scan.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.scan.verify.Runs.Run;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunsTest {
    private static final int POSITIONS = 60;

    @Test
    void agreesWithABitSet() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            Runs runs = new Runs();
            BitSet present = new BitSet();
            for (int step = 0; step < 15; step++) {
                int from = random.nextInt(POSITIONS);
                int to = from + 1 + random.nextInt(8);
                BitSet repeated = bits(List.of(new Run(from, to)));
                repeated.and(present);
                assertThat(bits(runs.add(new Run(from, to))))
                        .as("seed %d", seed)
                        .isEqualTo(repeated);

                present.set(from, to);
                int end = random.nextInt(POSITIONS);
                BitSet holes = bits(List.of(new Run(0, end)));
                holes.andNot(present);
                assertThat(bits(runs.holesBelow(end))).as("seed %d", seed).isEqualTo(holes);
            }
        }
    }

    private static BitSet bits(List<Run> runs) {
        BitSet bits = new BitSet();
        runs.forEach(run -> bits.set((int) run.from(), (int) run.to()));
        return bits;
    }

    @Test
    void scatteredPositionsTakeLittleHeap() {
        long before = usedHeap();
        Runs runs = new Runs();
        LongStream.range(0, 2_000_000).forEach(half -> runs.add(new Run(2 * half, 2 * half + 1)));

        assertThat(usedHeap() - before).isLessThan(32 << 20);
        assertThat(runs.holesBelow(4)).containsExactly(new Run(1, 2), new Run(3, 4));
    }

    @Test
    void aLongRunMayLieAnywhere() {
        Runs runs = new Runs();
        Run far = new Run((1L << 40) - 200_000, (1L << 40) + 131_072);
        runs.add(far);

        assertThat(runs.holesBelow(Long.MAX_VALUE))
                .containsExactly(new Run(0, far.from()), new Run(far.to(), Long.MAX_VALUE));
    }

    private static long usedHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
