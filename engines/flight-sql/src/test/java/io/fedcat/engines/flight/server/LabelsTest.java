package io.fedcat.engines.flight.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LabelsTest {
    private final Labels labels = new Labels();
    private final List<Label> runners = new ArrayList<>();

    @Test
    void scopesMeanWhatTheirTablesDo() {
        Random random = new Random(1);
        List<TableName> all = Stream.of("a.x", "a.y", "a.later", "ab.x", "ab.later", "later.x")
                .map(TableName::parse)
                .toList();
        List<String> texts = List.of("*", "a", "a.x", "a.y", "ab", "ab.x");
        for (int round = 0; round < 2000; round++) {
            Scopes one = Scopes.of(
                    texts.stream().filter(any -> random.nextInt(4) == 0).toList());
            Scopes other = Scopes.of(
                    texts.stream().filter(any -> random.nextInt(4) == 0).toList());

            assertThat(one.covers(other))
                    .isEqualTo(all.stream().filter(other::covers).allMatch(one::covers));
            assertThat(all.stream().filter(one.and(other)::covers))
                    .containsExactlyElementsOf(all.stream()
                            .filter(one::covers)
                            .filter(other::covers)
                            .toList());
        }
    }

    @Test
    void aNamespaceOfOnesOwnSplitsOnlyTheQueriesThatReadIt() {
        for (int analyst = 0; analyst < 2000; analyst++) {
            ask(
                    analyst,
                    List.of("sales", "stock", "own" + analyst),
                    analyst % 2 == 0 ? "sales.t" + analyst : "stock.t");
        }
        assertThat(runners).hasSize(2);

        ask(7, List.of("sales", "stock", "own7"), "own7.drafts", "sales.t");
        ask(7, List.of("sales", "stock", "own7"), "own7.notes", "stock.t");
        assertThat(runners).hasSize(3);
    }

    @Test
    void grantsThatDifferByChanceNeedAboutARunnerForEachNamespace() {
        Random random = new Random(2);
        for (int analyst = 0; analyst < 5000; analyst++) {
            List<String> readable = IntStream.range(0, 12)
                    .filter(area -> area < 4 || random.nextInt(5) > 0)
                    .mapToObj(area -> "area" + area)
                    .toList();
            ask(
                    analyst,
                    readable,
                    readable.get(random.nextInt(readable.size())) + ".t" + random.nextInt(100),
                    "area0.prices");
        }
        assertThat(runners).hasSizeLessThan(24);
    }

    @Test
    void grantsOfSingleTablesDoNotGiveEachTableARunner() {
        IntStream.range(0, 100)
                .forEach(job -> labels.noteUnserved(need(job, List.of("sales.t" + job), "sales.t" + job)));

        IntStream.range(0, 100).forEach(table -> ask(1000, List.of("sales"), "sales.t" + table));

        assertThat(runners).hasSize(1);
    }

    @Test
    void aRunnerOfOneCredentialFitsNoOtherCall() {
        Label writers = labels.choose(Need.ofOneCredential("ana", "key", true));

        assertThat(Stream.of(
                        Need.ofOneCredential("ana", "key", false),
                        Need.ofOneCredential("ana", "other key", true),
                        Need.shared("ana", Scopes.ALL, List.of())))
                .noneMatch(need -> need.fits(writers));
    }

    private void ask(int analyst, List<String> readable, String... tables) {
        Need need = need(analyst, readable, tables);
        if (runners.stream().noneMatch(need::fits)) {
            labels.noteUnserved(need);
            runners.add(labels.choose(need));
            assertThat(runners).anyMatch(need::fits);
        }
    }

    private static Need need(int analyst, List<String> readable, String... tables) {
        return Need.shared(
                "analyst" + analyst,
                Scopes.of(readable),
                Stream.of(tables).map(TableName::parse).toList());
    }
}
