package io.fedcat.server.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = LINUX, disabledReason = "A witness needs the kernel's boot id.")
class WitnessTest {
    private static final Member SELF = Member.parse("n1@host:7400:7500");
    private static final Position HIGH = new Position(7, 90);
    private static final Position LOW = new Position(6, 95);

    private Path file;

    @BeforeEach
    void promise(@TempDir Path directory) throws IOException {
        file = directory.resolve("witness");
        Witness.at(file, SELF).write(new Witness.Promises(2, 8, HIGH, HIGH));
    }

    @Test
    void aWitnessHoldsWhatWasWrittenLast() throws IOException {
        Witness.at(file, SELF).write(new Witness.Promises(2, 9, HIGH, LOW));

        assertThat(Witness.at(file, SELF).read()).contains(new Witness.Promises(2, 9, HIGH, LOW));
    }

    @Test
    void anOldDiskAndOlderAnswersLowerNothingInTheWitness() throws IOException {
        gateOn(3, LOW).open(5, 3, LOW);

        assertThat(Witness.at(file, SELF).read()).contains(new Witness.Promises(5, 8, HIGH, HIGH));
    }

    @Test
    void aTruncationLowersThePositionsButNotTheTerm() throws IOException {
        RejoinGate gate = gateOn(8, HIGH);
        gate.resume();

        gate.stored(8, LOW);

        assertThat(Witness.at(file, SELF).read()).contains(new Witness.Promises(2, 8, LOW, LOW));
    }

    @Test
    void laterRoundsDoNotRaiseTheFloorOfAVoterThatLags() throws IOException {
        RejoinGate gate = gateOn(8, HIGH);
        Position floor = new Position(8, HIGH.index() + 10);
        gate.open(5, 8, floor);

        gate.learn(new Position(8, floor.index() + 10));
        assertThat(gate.isCleared()).isFalse();
        gate.stored(8, floor);

        assertThat(gate.isCleared()).isTrue();
    }

    private RejoinGate gateOn(long diskTerm, Position diskPosition) throws IOException {
        RejoinGate gate = new RejoinGate(
                Witness.at(file, SELF), new GenerationStore(Generations.NONE, unused -> {}, Runnable::run));
        gate.start(diskTerm, diskPosition, false);
        return gate;
    }

    @Test
    void whatARemovedVoterOfTheSameNameWroteIsNotBelieved() throws IOException {
        Witness.at(file, Member.parse("n1@host:7401:7501")).write(new Witness.Promises(2, 3, LOW, LOW));

        assertThat(Witness.at(file, SELF).read()).isEmpty();
    }

    @Test
    void aDamagedWitnessIsAbsent() throws IOException {
        byte[] whole = Files.readAllBytes(file);
        for (int i = 0; i < whole.length; i++) {
            byte[] damaged = whole.clone();
            damaged[i] ^= 1;

            assertThat(Witness.at(Files.write(file, damaged), SELF).read()).isEmpty();
        }
    }

    @Test
    void aWitnessFromAnotherBootIsAbsent() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int checksumAt = bytes.length - Integer.BYTES;
        bytes[1] = 'x'; // The first character of the boot id.
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, checksumAt);
        ByteBuffer.wrap(bytes).putInt(checksumAt, (int) checksum.getValue());

        assertThat(Witness.at(Files.write(file, bytes), SELF).read()).isEmpty();
    }
}
