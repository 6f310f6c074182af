package io.fedcat.server.raft;

import static org.awaitility.Awaitility.await;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.peer.HeldPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/** Voters on the real library, disks and network, in this JVM, so that a test can meddle with single messages. */
final class Group implements AutoCloseable {
    final List<Voter> voters = new ArrayList<>();
    private final List<HeldPort> ports = new ArrayList<>();

    /** Founds the voters, and starts none. */
    Group(Path directory, int size, int snapshotEvery) throws IOException {
        List<Member> members = new ArrayList<>();
        while (members.size() < size) {
            HeldPort port = new HeldPort();
            ports.add(port);
            members.add(Member.parse("n%d@127.0.0.1:1:%d".formatted(members.size(), port.number())));
        }
        for (Member member : members) {
            voters.add(new Voter(directory, member, members, snapshotEvery));
        }
    }

    static void eventually(String what, Callable<Boolean> condition) {
        await(what)
                .atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(5))
                .until(condition);
    }

    /** Starts the first voters, and returns the one that they elect. */
    Voter elect(int count) throws IOException {
        for (Voter voter : voters.subList(0, count)) {
            voter.start(0);
        }
        eventually("a leader", () -> leader().isPresent());
        return leader().orElseThrow();
    }

    Optional<Voter> leader() {
        return voters.stream().filter(Voter::leads).findAny();
    }

    Voter last() {
        return voters.get(voters.size() - 1);
    }

    @Override
    public void close() throws IOException {
        // Otherwise the end of the leader would have the others elect one, and write to a log as it closes.
        voters.forEach(voter -> voter.tap = (request, deliver) -> Voter.lost());
        for (Voter voter : voters) {
            voter.stop();
        }
        for (HeldPort port : ports) {
            port.close();
        }
    }
}
