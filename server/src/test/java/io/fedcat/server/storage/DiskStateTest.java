package io.fedcat.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Snapshots and configurations, in the orders in which the library reports them. */
class DiskStateTest {
    private final List<Position> heard = new ArrayList<>();
    private final DiskState disk = new DiskState(voters(3), (term, position) -> heard.add(position));

    @Test
    void anInstalledSnapshotStandsForTheLogThatItReplaces() {
        Position snapshot = new Position(3, 100);
        disk.logEndsAt(new Position(2, 10));
        heard.clear();

        disk.snapshotStored(snapshot, VoterSet.of(voters(5)));
        disk.logEndsAt(Position.NONE);

        assertThat(heard).containsOnly(snapshot);
        assertThat(disk.voters()).isEqualTo(voters(5));
    }

    @Test
    void theSnapshotThatIsLoadedAtAStartHidesNothingLater() {
        disk.configurationStored(120, VoterSet.of(voters(4)));
        disk.logEndsAt(new Position(3, 130));

        disk.snapshotStored(new Position(3, 100), VoterSet.of(voters(3)));

        assertThat(disk.view())
                .isEqualTo(new DiskState.View(0, new Position(3, 130), voters(4), VoterSet.of(voters(4))));
    }

    @Test
    void aTruncatedConfigurationIsForgotten() {
        disk.configurationStored(5, VoterSet.of(voters(4)));
        disk.logEndsAt(new Position(1, 5));

        disk.logEndsAt(new Position(1, 4));

        assertThat(disk.voters()).isEqualTo(voters(3));
    }

    @Test
    void whatALeaderSentCountsOnlyDuringItsTerm() {
        disk.termStored(2);
        disk.logEndsAt(new Position(2, 10));
        disk.sending(new Position(2, 12));
        assertThat(disk.positionInUse()).isEqualTo(new Position(2, 12));

        disk.termStored(3);

        assertThat(disk.positionInUse()).isEqualTo(new Position(2, 10));
    }

    private static List<Member> voters(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> Member.parse("n" + i + "@host" + i + ":1:2"))
                .toList();
    }
}
