package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag(LocalCluster.REAL_NODES)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackfillGuideIT extends OnOneNode {
    @Test
    void everyCommandWorksAndPrintsWhatTheGuideSays() throws IOException {
        Guide guide = new Guide("backfill.md", dir, Map.of("FEDCAT_URL", cluster.catalogUrl()));
        guide.installCommand();
        assertThat(guide.run(String.join("", guide.blocks("sh"))))
                .containsSubsequence(guide.blocks("text").get(0).lines().toList())
                .contains("Set the layout");
    }
}
