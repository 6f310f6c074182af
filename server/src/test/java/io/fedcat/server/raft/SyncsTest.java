package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.option.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Promise 1.1. Killing a process would not show a missing sync, but the kernel can. */
class SyncsTest {
    @Test
    void votesEntriesAndSnapshotsAreOnTheDiskOnceTheyCount(@TempDir Path directory) throws IOException {
        assumeTrue(PageCache.showsSyncsIn(directory), "The kernel does not show unsynced pages here.");
        try (Group group = new Group(directory, 3, 1000)) {
            // The third voter is down, so each commit needs both of these.
            Voter leader = group.elect(2);
            assertThat(unsynced(group.voters.get(0), "term")).isEmpty();
            assertThat(unsynced(group.voters.get(1), "term")).isEmpty();
            for (int i = 0; i < 5; i++) {
                leader.write(1);
                assertThat(unsynced(group.voters.get(0), "log")).isEmpty();
                assertThat(unsynced(group.voters.get(1), "log")).isEmpty();
            }

            leader.truncateLog();
            assertThat(unsynced(leader, "snapshots")).isEmpty();

            group.last().start(0);
            group.last().awaitLogOf(leader);
            assertThat(unsynced(group.last(), "snapshots")).isEmpty();
        }
    }

    @Test
    void aSoleVoterAlsoSyncsHowFarItsLogWent(@TempDir Path directory) throws IOException {
        assumeTrue(PageCache.showsSyncsIn(directory), "The kernel does not show unsynced pages here.");
        try (Group group = new Group(directory, 1, 1000)) {
            Voter sole = group.elect(1);
            sole.write(1);
            assertThat(unsynced(sole, "log-end")).isEmpty();
        }
    }

    /** The library syncs whenever this much has gathered, however many more entries wait. */
    @Test
    void severalLargeEntriesMayShareASync() {
        NodeOptions options = new NodeOptions();
        RaftNode.tune(options, 300);
        assertThat(options.getRaftOptions().getMaxAppendBufferSize()).isGreaterThanOrEqualTo(1 << 20);
    }

    private static Set<String> unsynced(Voter voter, String part) {
        return PageCache.unsynced(Path.of(voter.config.dataDir(), part));
    }
}
