package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.TermFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVoteFileTest {
    /** A witness compares positions by their terms first, so it would take the disk from before the loss for the later one. */
    @Test
    void aSoleVoterDoesNotLeadInATermBelowThatOfItsLog(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 1, 1000)) {
            Voter voter = group.last();
            Path terms = Files.createDirectories(Path.of(voter.config.dataDir(), RaftNode.TERM));
            new TermFile(terms).write(50, "");
            group.elect(1).write(1);
            Position before = voter.disk.position();
            voter.stop();

            Files.delete(terms.resolve("vote"));
            Files.deleteIfExists(voter.config.witnessFile());
            group.elect(1).write(1);

            assertThat(voter.disk.position().term()).isGreaterThan(before.term());
        }
    }
}
