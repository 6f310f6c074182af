package io.fedcat.harness.queries.company;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.table.LaneVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
    private static final Path PUBLISHED = Path.of("../../workloads");

    @Test
    void readsEveryPublishedWorkload() throws IOException {
        try (Stream<Path> files = Files.list(PUBLISHED)) {
            List<Path> published = files.filter(
                            file -> file.getFileName().toString().startsWith("company"))
                    .toList();
            assertThat(published).isNotEmpty();
            for (Path file : published) {
                assertThat(file).hasFileName(Workload.parse(Files.readAllBytes(file)).name + ".json");
            }
        }
    }

    @Test
    void theCompanyHasTheTablesAndTheEventsOfItsTarget() throws IOException {
        List<Topic> all = Topic.allOf(Workload.parse(Files.readAllBytes(PUBLISHED.resolve("company.json"))));
        List<Topic> live = all.stream().filter(topic -> topic.rate > 0).toList();

        assertThat(all).hasSize(110_000);
        assertThat(live).hasSize(10_000);
        assertThat(live.stream().mapToDouble(topic -> topic.rate).sum()).isBetween(199_900.0, 200_100.0);
        assertThat(live).filteredOn(topic -> topic.rate > 1).hasSize(2500);
        assertThat(live).filteredOn(Topic::isKeyed).hasSize(300);
        assertThat(live).filteredOn(topic -> topic.setsAside).hasSizeBetween(4950, 5050);
        assertThat(live).filteredOn(topic -> topic.hasRowStore).hasSizeBetween(980, 1020);
        assertThat(live.stream()
                        .map(topic -> List.of(topic.format, topic.setsAside, topic.hasRowStore, topic.mayBeProbed))
                        .distinct())
                .hasSize(24);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                                                 | some groups
            {'groups': [{'name': 'a', 'tables': 3}]}                           | tables
            {'groups': [{'name': 'a', 'count': 0}]}                            | count from 1
            {'groups': [{'name': 'a', 'count': 1.5}]}                          | count
            {'groups': [{'name': 'a', 'formats': null}]}                       | formats
            {'groups': [{'name': 'a', 'count': 20000}]}                        | a broker for every
            {'groups': [{'name': 'a', 'keys': 5, 'row_store_share': 1}]}       | no row store
            {'groups': [{'name': 'a'}], 'bursts': [{'group': 'b'}]}            | a burst of one of
            {'groups': [{'name': 'a'}], 'faults': [{'kind': 'kill_broker', 'at_s': 1}]} | three brokers
            """)
    void refusesWhatItCannotRun(String json, String reason) {
        assertThatThrownBy(() -> parse(json)).hasMessageContaining(reason);
    }

    @Test
    void aGroupSleepsUntilItWakesAndBurstsMultiply() throws IOException {
        Workload workload = parse("""
                {'groups': [{'name': 'a', 'events_per_s': 1, 'wakes_at_s': 5}],
                 'bursts': [{'at_s': 10, 'seconds': 10, 'factor': 2}, {'group': 'a', 'at_s': 15, 'seconds': 10, 'factor': 3}]}""");

        assertThat(LongStream.of(-1, 4, 5, 10, 15, 20, 25)
                        .mapToObj(second -> workload.pace(workload.groups.get(0), second * 1000)))
                .containsExactly(0.0, 0.0, 1.0, 2.0, 6.0, 3.0, 1.0);
    }

    @Test
    void aKeyedTableIsExpectedToHaveEachKeysLastSoundEvent() throws IOException {
        Topic topic = Topic.allOf(
                        parse(
                                "{'groups': [{'name': 'a', 'keys': 300, 'partitions': 3, 'set_aside_share': 1, 'bad_share': 0.1}]}"))
                .get(0);
        LaneVector ends = LaneVector.of(900, 1000, 700);
        Map<Long, Long> replayed = new HashMap<>();
        for (long event = 0; event < 3000; event++) {
            if (topic.offsetOf(event) < ends.get(topic.laneOf(event)) && !topic.isBad(event)) {
                replayed.put(topic.accountOf(event), event);
            }
        }
        replayed.values().removeIf(event -> event < 500 || topic.isTombstone(event));

        Topic.Sums sums = topic.sums(500, ends);

        assertThat(sums.rows()).isEqualTo(replayed.size()).isBetween(100L, 300L);
        assertThat(sums.amounts())
                .isEqualTo(replayed.values().stream().mapToLong(topic::amountOf).sum());
    }

    private static Workload parse(String json) throws IOException {
        return Workload.parse(json.replace('\'', '"').getBytes(UTF_8));
    }
}
