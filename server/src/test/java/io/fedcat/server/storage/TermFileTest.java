package io.fedcat.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermFileTest {
    @TempDir
    Path directory;

    @Test
    void aNewTermForgetsTheOldVoteAcrossARestart() throws IOException {
        TermFile file = new TermFile(directory);
        file.write(7, "a-voter-with-a-long-name");
        assertThat(new TermFile(directory).vote()).isEqualTo("a-voter-with-a-long-name");

        file.write(8, "");

        assertThat(new TermFile(directory))
                .extracting(TermFile::term, TermFile::vote)
                .containsExactly(8L, "");
    }

    @Test
    void aFlippedBitIsNotTakenForAnotherTerm() throws IOException {
        new TermFile(directory).write(7, "n1");
        byte[] sector = Files.readAllBytes(directory.resolve("vote"));
        sector[0] ^= 1;
        Files.write(directory.resolve("vote"), sector);

        assertThatThrownBy(() -> new TermFile(directory)).hasMessageContaining("is damaged");
    }
}
