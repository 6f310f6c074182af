package io.fedcat.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two voters has lost data. It helps to elect the other only on proof that the other has lost none. */
@SuppressWarnings("NullAway.Init") // Founded anew before each test.
class TwoVotersTest {
    private Cluster cluster;
    private Node first;
    private Node second;
    private Disk oldOfFirst;
    private Disk oldOfSecond;

    @BeforeEach
    void saveTwoCommits(@TempDir Path witnesses) {
        cluster = new Cluster(2, 0, witnesses);
        first = cluster.nodes.get(0);
        second = cluster.nodes.get(1);
        cluster.establish(first, List.of(second));
        oldOfFirst = first.disk();
        oldOfSecond = second.disk();
        cluster.save(first, List.of(second));
    }

    @ParameterizedTest(name = "empty: {0}")
    @ValueSource(booleans = {true, false})
    void aVoterThatHasKeptRunningMakesTheLossGood(boolean empty) {
        (empty ? first.powerOff().restore(Disk.EMPTY) : first.restore(oldOfFirst)).start();

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void anOldDiskBesideAnEmptyOneServesNothingHoweverOftenItRestarts() {
        first.powerOff().restore(Disk.EMPTY).start();
        second.powerOff().restore(oldOfSecond).start();
        assertThat(cluster.resumes()).isFalse();
        assertThat(second.gate().isCleared())
                .as("it cannot tell that it is old")
                .isTrue();

        second.start();
        assertThat(cluster.resumes()).isFalse();
    }

    @Test
    void anOldDiskThatWasFedOnlyInPartHasNotKeptUp() {
        cluster.save(first, List.of(second));
        Disk whole = first.disk();
        first.restore(Disk.EMPTY).start();
        second.powerOff().restore(oldOfSecond).start();
        cluster.survey(second);
        assertThat(second.gate().isCleared()).isTrue();

        first.restore(whole).start();
        cluster.survey(first);
        cluster.campaign(first, List.of(second));
        first.raft().replicate(second.member, (int) oldOfSecond.log().end().index() + 1);
        cluster.exchange(Wire.Kind.APPEND, first, List.of(second));
        assertThat(oldOfSecond.log().end().isBehind(second.disk().log().end())).isTrue();
        first.restore(Disk.EMPTY).start();

        assertThat(cluster.resumes()).isFalse();
    }

    @Test
    void aProofDoesNotLetTheVoterElectAnOlderDiskAfterwards() {
        first.powerOff().restore(Disk.EMPTY).start();
        cluster.survey(first);
        assertThat(first.gate().knowsOfLoss()).isFalse();

        second.powerOff().restore(oldOfSecond).start();

        assertThat(cluster.resumes()).isFalse();
    }
}
