package io.fedcat.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A chain is compared with what it stands for: a plain position for each column and lane. */
class MarkChainTest {
    @Property(tries = 150)
    void meansWhatPlainPositionsMeanHoweverItWasEditedAndSent(@ForAll long seed) {
        Random random = new Random(seed);
        Log log = new Log(random, List.of(1, 3, 64, 130, 700).get(random.nextInt(5)));
        List<MarkChain> received = new ArrayList<>(List.of(MarkChain.NONE));
        for (int step = 0; step < 60; step++) {
            MarkChain before = log.chain;
            log.work();
            log.alter();

            MarkChain held = received.get(random.nextInt(received.size()));
            MarkChain warm = sent(log.chain, held, log.start());
            received.add(warm);
            MarkChain cold = sent(log.chain, MarkChain.NONE, log.start());
            MarkChain json = Json.read(Json.write(log.chain), MarkChain.class);
            assertThat(List.of(warm, cold, json)).containsOnly(log.chain);
            assertThat(sent(before, log.chain, log.start())).as("undone").isEqualTo(before);
            for (MarkChain chain : List.of(log.chain, warm, json, MarkChain.of(log.plain))) {
                // The lanes drawn include one that the log does not have yet.
                for (int lane : random.ints(8, 0, log.end.length + 1).toArray()) {
                    assertThat(chain.firstPositions(lane)).isEqualTo(log.firstPositions(lane));
                }
            }
            // As on a node that has just read a snapshot.
            log.chain = random.nextInt(4) == 0 ? cold : log.chain;
        }
    }

    @Property(tries = 50)
    void editsMakeTheSameValueAsBuildingAfreshDoes(@ForAll long seed) {
        Log log = new Log(new Random(seed), 130);
        for (int step = 0; step < 60; step++) {
            log.publish(0.3, 500);
            log.handOff(0.2);
            log.alter();

            assertThat(log.chain).isEqualTo(MarkChain.of(log.plain));
        }
    }

    /** Tidewater, with two columns added after each publish for half a minute. */
    @Test
    void aColdChainTakesAboutAByteForEachLaneThatMovedAndAWarmOneWhatChanged() {
        int lanes = 256;
        Log log = new Log(new Random(1), lanes);
        for (int publishes = 0; publishes < 300; publishes++) {
            log.publish(1, 200);
            log.add(2);
        }
        MarkChain held = log.chain;
        LaneVector start = log.start();
        assertThat(bytes(held, MarkChain.NONE, start).length).isLessThan(300 * lanes * 9 / 8);
        assertThat(bytes(held, held, start)).hasSize(1);

        log.add(1);
        assertThat(bytes(log.chain, held, start).length).as("the same bounds").isLessThan(24);
        log.publish(1, 200);
        log.add(1);
        assertThat(bytes(log.chain, held, start).length).as("a new mark").isLessThan(lanes + 64);

        MarkChain pruned = held.notPassedBy(log.plain.getOrDefault(2, LaneVector.EMPTY));
        assertThat(pruned.columns()).hasSize(598);
        assertThat(bytes(pruned, held, start).length).as("pruning").isLessThan(lanes + 64);
        assertThat(bytes(held, pruned, start).length).as("its history").isLessThan(2 * lanes + 96);
        assertThat(pruned.bytesBeyond(held)).as("its copying").isLessThan(12_000);

        MarkChain dropped = held.without(List.of(301, 302));
        assertThat(bytes(dropped, held, start).length).as("a drop").isLessThan(2 * lanes + 64);
    }

    @Test
    void lanesThatStoodStillTakeNothing() {
        LaneVector end = LaneVector.of(new Random(1).longs(65_536, 0, 1L << 40).toArray());
        MarkChain one = MarkChain.NONE.plus(List.of(1), end);

        assertThat(bytes(one, MarkChain.NONE, end).length).isLessThan(16);
        assertThat(bytes(one.plus(List.of(2), end.with(9000, end.get(9000) + 7)), one, end).length)
                .isLessThan(32);
    }

    @Test
    void inJsonAMarkIsTheSumOfTheRisesUpToIt() {
        MarkChain chain =
                MarkChain.NONE.plus(List.of(5, 6), LaneVector.of(10, 20)).plus(List.of(8), LaneVector.of(10, 23, 4));

        assertThat(Json.write(chain))
                .asString()
                .isEqualTo("[{'column':5,'rise':[10,20]},{'column':6},{'column':8,'rise':[0,3,4]}]".replace('\'', '"'));
    }

    private static byte[] bytes(MarkChain chain, MarkChain base, LaneVector start) {
        ByteWriter out = new ByteWriter();
        chain.write(out, base, start);
        return out.toArray();
    }

    private static MarkChain sent(MarkChain chain, MarkChain base, LaneVector start) {
        return MarkChain.read(new ByteReader(bytes(chain, base, start)), base, start);
    }

    /** A log whose marks are kept both ways. */
    private static final class Log {
        final Random random;
        final NavigableMap<Integer, LaneVector> plain = new TreeMap<>();
        MarkChain chain = MarkChain.NONE;
        long[] start;
        long[] end;
        int lastColumn;

        Log(Random random, int lanes) {
            this.random = random;
            start = random.longs(lanes, 0, 1L << random.nextInt(41)).toArray();
            end = start.clone();
        }

        LaneVector start() {
            return LaneVector.of(start);
        }

        Map<Integer, Long> firstPositions(int lane) {
            Map<Integer, Long> positions = new HashMap<>();
            plain.forEach((column, mark) -> positions.put(column, lane < mark.size() ? mark.get(lane) : 0));
            return positions;
        }

        void work() {
            publish(List.of(0.0, 0.02, 0.5, 1.0).get(random.nextInt(4)), 1L << random.nextInt(50));
            handOff(List.of(0.0, 0.0, 0.5, 0.9, 0.99).get(random.nextInt(5)));
            if (random.nextInt(10) == 0) {
                int lanes = end.length;
                start = Arrays.copyOf(start, lanes + 1 + random.nextInt(70));
                end = Arrays.copyOf(end, start.length);
                start[lanes] = random.nextInt(2);
                end[lanes] = start[lanes];
            }
        }

        void publish(double shareOfLanes, long most) {
            Arrays.setAll(
                    end, lane -> end[lane] + (random.nextDouble() < shareOfLanes ? 1 + random.nextLong(most) : 0));
        }

        void handOff(double shareOfLanes) {
            Arrays.setAll(start, lane -> random.nextDouble() < shareOfLanes ? end[lane] : start[lane]);
        }

        void alter() {
            plain.values().removeIf(start()::hasReached);
            List<Integer> gone = random.ints(random.nextInt(4), Math.max(0, lastColumn - 12), lastColumn + 1)
                    .boxed()
                    .toList();
            gone.forEach(plain::remove);
            chain = chain.notPassedBy(start()).without(gone);
            add(random.nextInt(4));
        }

        void add(int count) {
            List<Integer> added = new ArrayList<>();
            while (added.size() < count) {
                added.add(++lastColumn);
                plain.put(lastColumn, LaneVector.of(end));
            }
            chain = chain.plus(added, LaneVector.of(end));
        }
    }
}
