package io.fedcat.stores.dead;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OriginRunsTest {
    /** The positions pass 2^31 and 2^32, where their lower halves change sign and begin again. */
    @ParameterizedTest
    @CsvSource({"0, 1, 2", "0, 50, 100", "2147483000, 7, 3", "4294966500, 30, 1", "4294966500, 30, 4"})
    void itFindsTheRowsThatASearchOfEachWould(long first, int runLength, int oneDeadIn) {
        Random random = new Random(first + runLength);
        List<List<Origin>> runs = new ArrayList<>();
        for (int i = 0; i < 6 * 2000 / runLength; i++) {
            String source = i % 2 == 0 ? "log" : "rows";
            int lane = i % 3;
            long from = first + (long) (i / 6) * runLength;
            runs.add(LongStream.range(from, from + runLength)
                    .mapToObj(position -> new Origin(source, lane, position))
                    .toList());
        }
        DeadSet.Builder killed = new DeadSet.Builder();
        runs.stream()
                .flatMap(List::stream)
                .filter(any -> random.nextInt(oneDeadIn) == 0)
                .forEach(killed::add);
        DeadSet dead = killed.build();
        Collections.shuffle(runs, random);
        List<Origin> file =
                runs.stream().limit(runs.size() / 2).flatMap(List::stream).toList();
        OriginRuns.Builder origins = new OriginRuns.Builder();
        for (int from = 0; from < file.size(); from += 1000) {
            OriginRuns.Builder part = new OriginRuns.Builder();
            file.stream()
                    .skip(from)
                    .limit(1000)
                    .forEach(origin -> part.add(origin.source(), origin.lane(), origin.position()));
            origins.addAll(part);
        }

        assertThat(origins.build().rowsOf(dead).toArray())
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, file.size())
                        .filter(row -> dead.contains(file.get(row)))
                        .toArray());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 4294967196L, 4294967197L, 4294967250L, 4294967295L})
    void aRunMayBeGivenAtOnce(long first) {
        OriginRuns.Builder origins = new OriginRuns.Builder();
        origins.add("log", 0, first);
        origins.continueBy(99);
        origins.add("log", 0, first + 100);
        origins.add("log", 0, first + 102);
        DeadSet.Builder dead = new DeadSet.Builder();
        LongStream.of(0, 60, 99, 100, 101, 102).forEach(step -> dead.add(new Origin("log", 0, first + step)));

        assertThat(origins.build().rowsOf(dead.build()).toArray()).containsExactly(0, 60, 99, 100, 101);
    }
}
