package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Promise 9.10: a node whose catalog differs from the majority's stops, and serves nothing before it does. */
class DivergenceIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    /** The operator breaks A1, by rolling back every disk. A voter and a read replica come back from the lost history. */
    @Test
    void aVoterAndAReplicaFromAnotherHistoryStop() {
        LocalCluster cluster = testbed.cluster(3);
        List<LocalNode> voters = List.copyOf(cluster.nodes());
        LocalNode replica = cluster.addReplica();
        LocalNode voter = voters.get(0);
        Events events = Events.create(testbed.client(voter), Events.NAME, 1);
        voters.forEach(LocalNode::kill);
        List<Path> beforeTheFork = voters.stream().map(LocalNode::copyDisk).toList();

        cluster.start();
        long lost = addColumns(events, "lost", 10);
        assertThat(schemaOn(replica)).isEqualTo(lost);
        replica.freeze();
        snapshot(voter);
        long forkedThrough = lastIndex(voter);
        voters.forEach(LocalNode::kill);
        Path forked = voter.copyDisk();

        rollBack(voters, beforeTheFork);
        long kept = addColumns(events.through(testbed.client(voter)), "kept", 10);
        eventually("this history is the longer one").until(() -> lastIndex(voter) > forkedThrough);
        voter.kill();
        voter.restoreDisk(forked);
        voter.forgetWitness();
        testbed.mayStop(voter);
        testbed.mayStop(replica);

        replica.thaw();
        assertStopsWithoutServing(replica, cut());
        voter.start();
        assertStopsWithoutServing(voter, cut());

        voter.wipe();
        cluster.start();
        cluster.nodes().forEach(node -> assertThat(schemaOn(node)).isEqualTo(kept));
    }

    @Test
    void aLeaderThatDiffersStopsOnlyItselfAndNobodyServesUntilAMajorityShowsThat() throws IOException {
        LocalCluster cluster = testbed.cluster(3);
        List<LocalNode> voters = cluster.nodes();
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        voters.forEach(LocalNode::kill);
        List<Path> beforeTheFork = voters.stream().map(LocalNode::copyDisk).toList();
        cluster.start();
        addColumns(events, "lost", 5);
        schemaOn(voters.get(0));
        snapshot(voters.get(0));
        voters.forEach(LocalNode::kill);
        byte[] forked = Files.readAllBytes(newestSnapshot(voters.get(0)));

        rollBack(voters, beforeTheFork);
        events = events.through(testbed.client(cluster));
        LocalNode leader = cluster.leader();
        LocalNode second = cluster.followers().get(0);
        LocalNode third = cluster.followers().get(1);
        addColumns(events, "saved", 1);
        snapshot(leader);
        // The second voter misses a commit, so it cannot win the election below.
        second.kill();
        long saved = addColumns(events, "later", 1);
        third.kill();
        leader.kill();
        // Every checksum passes, but the catalog is from the other history, and has versions that the others lack.
        Files.write(newestSnapshot(leader), forked);
        testbed.mayStop(leader);

        leader.start();
        second.start();
        eventually("the voter with the wrong catalog leads")
                .until(() -> leader.status().map(NodeStatus::role).orElse(null) == NodeStatus.Role.LEADER);
        assertServesNothing(leader, second);
        assertThat(leader.logFile()).content().contains("no majority shows which is right");

        third.start();
        assertStopsWithoutServing(leader, cut(), Call.post(new RenewClaims(List.of(Long.MAX_VALUE))));
        assertThat(List.of(schemaOn(second), schemaOn(third))).containsOnly(saved);
    }

    @Test
    void aLeaderThatGoesWrongWhileItRunsTellsNobody(@TempDir Path directory) throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.electionTimeout(Duration.ofSeconds(1)));
        for (LocalNode voter : cluster.nodes()) {
            voter.kill();
            voter.runUnder(List.of(), PlantedBug.environment(directory, voter));
        }
        cluster.start();
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        long schema = events.now().schema().id();
        LocalNode leader = cluster.leader();
        List<LocalNode> followers =
                cluster.nodes().stream().filter(node -> !node.equals(leader)).toList();
        testbed.mayStop(leader);
        Http api = new Http(leader);
        Call write = Call.post(Commit.of(PlantedBug.SAVED_ONLY_BY + leader.name(), events.addColumn("wrong")))
                .under(RequestId.random(events.client().clock().join().clockMs()));

        eventually(leader + " stops").pollInterval(Duration.ofMillis(1)).until(() -> {
            CompletableFuture<Answer> outcome = api.send(write).exceptionally(down -> null);
            do {
                Answer cut = api.send(cut()).exceptionally(down -> null).join();
                if (cut != null && cut.status() == 200) {
                    assertThat(cut.text()).doesNotContain("wrong");
                }
            } while (!outcome.isDone());
            assertThat(outcome.join()).matches(answer -> answer == null || answer.status() != 200);
            return leader.exitCode().isPresent();
        });

        assertThat(leader.logFile()).content().contains("has diverged");
        followers.forEach(follower -> assertThat(schemaOn(follower)).isEqualTo(schema));
    }

    private static void rollBack(List<LocalNode> voters, List<Path> disks) {
        for (int i = 0; i < voters.size(); i++) {
            voters.get(i).restoreDisk(disks.get(i));
            voters.get(i).forgetWitness();
            voters.get(i).start();
        }
        voters.forEach(LocalNode::awaitServing);
    }

    private static void assertStopsWithoutServing(LocalNode node, Call... calls) {
        Http api = new Http(node);
        eventually(node + " stops").pollInterval(Duration.ofMillis(1)).until(() -> {
            for (Call call : calls) {
                Answer answer = api.send(call).exceptionally(down -> null).join();
                assertThat(answer == null ? 503 : answer.status())
                        .as("%s", answer)
                        .isEqualTo(503);
            }
            return node.exitCode().isPresent();
        });
        assertThat(node.exitCode()).hasValue(70);
        assertThat(node.logFile()).content().contains("has diverged");
    }

    private static Call cut() {
        return Call.get("/v1/cut?table=" + Events.NAME);
    }

    private static long addColumns(Events events, String prefix, int count) {
        long version = 0;
        for (int i = 0; i < count; i++) {
            version = events.save(events.addColumn(prefix + i));
        }
        return version;
    }

    private static long schemaOn(LocalNode node) {
        node.awaitServing();
        return new Http(node).cut(Events.NAME).table().schema().id();
    }

    private static long lastIndex(LocalNode node) {
        return node.status().orElseThrow().lastLogIndex();
    }

    private void snapshot(LocalNode node) {
        node.awaitServing();
        testbed.client(node).cluster().snapshot(node.url()).join();
    }

    private static Path newestSnapshot(LocalNode node) throws IOException {
        try (Stream<Path> files = Files.walk(node.dataDir().resolve("snapshots"))) {
            return files.filter(file -> file.endsWith("catalog"))
                    .max(Comparator.comparing(file -> file.toFile().lastModified()))
                    .orElseThrow();
        }
    }
}
