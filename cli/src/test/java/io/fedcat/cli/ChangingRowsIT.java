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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/changing-rows.md. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangingRowsIT {
    private static final Pattern WORD = Pattern.compile("\"([^\"]*)\"|(\\S+)");

    @Test
    void everyCommandWorksAndPrintsWhatTheGuideSays(@TempDir Path dir) throws IOException {
        String guide = Files.readString(Path.of("..", "docs", "changing-rows.md"));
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
