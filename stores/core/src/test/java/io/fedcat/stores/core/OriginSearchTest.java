package io.fedcat.stores.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.OriginRuns;
import io.fedcat.stores.dead.SettledDeaths.InFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file has one row of a slow lane and a hundred of a fast one, so that bounds rule out few files. */
class OriginSearchTest implements OriginSearch.Origins {
    private static final int FILES = 20_000;

    private final Set<String> opened = ConcurrentHashMap.newKeySet();
    private final List<DataFile> files = IntStream.range(0, FILES)
            .map(file -> FILES - 1 - file)
            .mapToObj(file -> new DataFile(
                    Integer.toString(file),
                    101,
                    1,
                    Map.of(DataFile.ORIGIN_POSITION, new DataFile.Range((long) file, 100L * file + 99))))
            .toList();

    /** Which file has each position of the slow lane. */
    private final List<Integer> slow =
            new ArrayList<>(IntStream.range(0, FILES).boxed().toList());

    private String lost = "";

    @Test
    void scatteredOriginsAreFoundInAFewFilesEach() {
        Random random = new Random(1);
        DeadSet.Builder wanted = new DeadSet.Builder();
        IntStream.range(0, 100)
                .forEach(i -> wanted.add(new Origin("log", i % 2, random.nextInt(FILES * (i % 2 == 0 ? 1 : 100)))));
        OriginSearch search = new OriginSearch(wanted.build());

        List<InFile> found = search.in(files.iterator(), this, () -> true);

        assertThat(search.wanted().isEmpty()).isTrue();
        found.forEach(some -> some.origins()
                .forEach(origin -> assertThat(some.file().path())
                        .isEqualTo(Long.toString(origin.position() / (origin.lane() == 0 ? 1 : 100)))));
        assertThat(opened).hasSizeLessThan(1_500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaneOutOfOrderIsStillSearchedToTheEnd(boolean isBrokenOff) {
        Collections.reverse(slow.subList(1_000, FILES));
        DeadSet.Builder wanted = new DeadSet.Builder();
        wanted.add(new Origin("log", 0, 15_000));
        wanted.add(new Origin("log", 7, 19_999));
        OriginSearch search = new OriginSearch(wanted.build());

        List<InFile> found = new ArrayList<>();
        while (!search.hasEnded()) {
            int until = opened.size() + 3_000;
            found.addAll(search.in(files.iterator(), this, () -> !isBrokenOff || opened.size() < until));
        }

        assertThat(found).extracting(some -> some.file().path()).containsExactly("5999");
        assertThat(search.wanted().size()).isOne();
    }

    @Test
    void aLostFileMattersOnlyIfAnOriginIsNotFound() {
        lost = Integer.toString(FILES - 1);
        DeadSet.Builder beside = new DeadSet.Builder();
        beside.add(new Origin("log", 1, 100L * FILES - 150));
        DeadSet.Builder inside = new DeadSet.Builder();
        inside.add(new Origin("log", 1, 100L * FILES - 50));

        assertThat(new OriginSearch(beside.build()).in(files.iterator(), this, () -> true))
                .hasSize(1);
        assertThatThrownBy(() -> new OriginSearch(inside.build()).in(files.iterator(), this, () -> true))
                .isInstanceOf(MissingDataException.class);
    }

    @Override
    public Optional<OriginRuns> atHand(DataFile file) {
        return Optional.empty();
    }

    @Override
    public OriginRuns of(DataFile file) {
        if (file.path().equals(lost)) {
            throw new MissingDataException("lost");
        }
        opened.add(file.path());
        int number = Integer.parseInt(file.path());
        OriginRuns.Builder runs = new OriginRuns.Builder();
        runs.add("log", 0, slow.get(number));
        runs.add("log", 1, 100L * number);
        runs.continueBy(99);
        return runs.build();
    }
}
