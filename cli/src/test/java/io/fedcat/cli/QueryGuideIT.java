package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag(LocalCluster.REAL_NODES)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryGuideIT extends OnOneNode {
    @Test
    void everyCommandWorksAndPrintsWhatTheGuideSays() throws IOException {
        Guide guide = new Guide("querying.md", dir, Map.of("FEDCAT_URL", cluster.catalogUrl()));
        guide.installCommand();
        String script = String.join("", guide.blocks("sh"))
                .replaceAll("(bin/fedcat cluster|export FEDCAT_URL).*", "")
                .replace("/tmp/tidewater/", "")
                .replace("examples/", "'" + Path.of("..", "examples").toAbsolutePath() + "'/");

        assertThat(withoutVersions(guide.run(script)))
                .containsSubsequence(guide.blocks("text").stream()
                        .map(QueryGuideIT::withoutVersions)
                        .toList())
                .containsSubsequence("{\"weight_kg\":800.0}", "{\"weight_kg\":80.0}");
    }

    private static String withoutVersions(String output) {
        return output.replaceAll(" at version .*", "");
    }
}
