package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands of the guides to changing rows. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangingRowsIT {
    private static final Pattern WORD = Pattern.compile("\"([^\"]*)\"|(\\S+)");

    @ParameterizedTest
    @ValueSource(strings = {"changing-rows.md", "keyed-tables.md", "ingest.md"})
    void everyCommandWorksAndPrintsWhatTheGuideSays(String page, @TempDir Path dir) throws IOException {
        String guide = Files.readString(Path.of("..", "docs", page));
        StringBuilder output = new StringBuilder();
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .retention(Duration.ofSeconds(1))
                .inMemory()
                .start()) {
            for (String line : blocks(guide, "sh")
                    .flatMap(String::lines)
                    .filter(line -> line.startsWith("fedcat "))
                    .toList()) {
                String command = line.replace("$t", "tidewater.shipment_events")
                                .replace("examples/", "../examples/")
                                .replace("job.cursor", dir.resolve("job.cursor").toString())
                        + (line.contains("table create") ? " --store-dir " + dir.resolve("stores") : "");
                Object[] words = WORD.matcher(command)
                        .results()
                        .skip(1)
                        .map(ChangingRowsIT::textOf)
                        .toArray();
                output.append(Run.of("--catalog " + cluster.catalogUrl(), words)
                        .text()
                        .replace("\r", ""));
            }
        }
        assertThat(output).containsSubsequence(blocks(guide, "text").toList());
    }

    private static String textOf(MatchResult word) {
        return word.group(1) == null ? word.group(2) : word.group(1);
    }

    private static Stream<String> blocks(String guide, String language) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(guide)
                .results()
                .map(block -> block.group(1));
    }
}
