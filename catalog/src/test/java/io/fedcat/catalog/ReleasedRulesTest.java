package io.fedcat.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * At a released format level the state machine must answer and write as the release of that level does. The digests are what that
 * release's classes gave for the same commands, so never take them from a later one.
 */
class ReleasedRulesTest {
    @ParameterizedTest
    @CsvSource({
        "0, 1661291406",
        "1, 224624332",
        "2, 3617955969",
        "3, 1442678353",
        "4, 3276523564",
        "5, 4272616784",
        "6, 1409110203",
        "7, 164353867",
    })
    void randomCommandsGiveTheSameAnswersAndSnapshots(long seed, long digest) {
        RandomTraffic traffic = new RandomTraffic(Catalog.empty(FormatLevel.LEVEL_11), seed);
        for (int run = 0; run < 10; run++) {
            traffic.run(2000);
            if (run % 3 == 2) {
                traffic.continueFrom(Snapshots.restore(Snapshots.of(traffic.catalog())));
            }
        }

        assertThat(traffic.digest()).as("after %s", traffic.answers()).isEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource({
        "11, 0, 3125367892",
        "11, 1, 4130357379",
        "12, 0, 2051730733",
        "12, 1, 4269333243",
        "13, 0, 2490834303",
        "13, 1, 849165146",
        "14, 0, 4294270709",
        "14, 1, 4200038143",
    })
    void randomDefinitionsGiveTheSameAnswersAndSnapshots(int level, long seed, long digest) {
        assertThat(new RandomDefinitions(Catalog.empty(FormatLevel.of(level)), seed).digestOfTables(100))
                .isEqualTo(digest);
    }
}
