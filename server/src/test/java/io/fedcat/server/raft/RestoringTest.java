package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoringTest {
    /** Elections go by these positions, so the later restore would otherwise win one, and undo every commit. */
    @Test
    void aVoterThatWasRestoredLaterIsBehindEveryCommit(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Path backup = backUpNothing(directory);
            Instant time = Instant.now().plusSeconds(3600);
            long version = restore(group.voters.get(0), backup, time);
            restore(group.voters.get(1), backup, time);
            assertThat(restore(group.last(), backup, time.plusSeconds(60))).isGreaterThan(version + 100);
            Voter leader = group.elect(2);
            leader.write(1);

            group.last().tap = (request, deliver) -> Voter.lost();
            group.last().start(0);

            assertThat(group.last().disk.position()).isLessThan(leader.disk.position());
        }
    }

    @Test
    void aVoterThatHasLostItsVoteFileTakesTheTermOfItsSnapshot(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter voter = group.last();
            restore(voter, backUpNothing(directory), Instant.now().plusSeconds(3600));
            Files.delete(Path.of(voter.config.dataDir(), RaftNode.TERM, "vote"));

            voter.start(0);

            assertThat(voter.disk.term())
                    .isPositive()
                    .isEqualTo(voter.disk.position().term());
        }
    }

    private static Path backUpNothing(Path directory) throws IOException {
        Path backup = directory.resolve("backup");
        try (OutputStream out = Files.newOutputStream(backup)) {
            Backup.of(Catalog.EMPTY, "old", 0).write(out);
        }
        return backup;
    }

    private static long restore(Voter voter, Path backup, Instant time) throws IOException {
        Path data = Path.of(voter.config.dataDir());
        Files.move(data, data.resolveSibling(data.getFileName() + " as it was founded"));
        return Restoring.found(voter.config, backup, new RestoreChoices(null, null, time));
    }

    @Test
    void aRestoredVoterWhoseSnapshotIsUnreadableDoesNotStartWithAnEmptyCatalog(@TempDir Path directory)
            throws IOException {
        Path backup = backUpNothing(directory);
        try (Group group = new Group(directory, 1, 1000)) {
            Voter voter = group.last();
            Path data = Path.of(voter.config.dataDir());
            Files.move(data, directory.resolve("as it was founded"));
            long version = Restoring.found(voter.config, backup, RestoreChoices.NONE);

            Files.write(data.resolve("snapshots/snapshot_%d/__raft_snapshot_meta".formatted(version)), new byte[0]);

            assertThatThrownBy(() -> voter.start(0)).hasMessageContaining("is damaged");
        }
    }
}
