package io.fedcat.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Listing;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeDirectoryTest {
    private static final List<Member> VOTERS =
            Stream.of("a", "b", "c", "d", "e").map(NodeDirectoryTest::member).toList();

    private final Map<Member, NodeDirectory> rosters = new HashMap<>();

    @Test
    void aReplicaIsOfferedOnlyTheVotersThatItReaches() {
        for (Member voter : VOTERS) {
            rosters.put(
                    voter, NodeDirectory.ofVoter(config(voter), reaching(voter, VOTERS), () -> VOTERS, any -> true));
        }
        rosters.values().forEach(voter -> voter.announce(NodeStatus.Role.FOLLOWER));
        Member self = member("replica");
        List<Member> reached = VOTERS.subList(3, 5);
        NodeDirectory replica = NodeDirectory.ofReplica(config(self), reaching(self, reached));

        replica.announce(NodeStatus.Role.CATCHING_UP).join();

        assertThat(replica.voters()).isEqualTo(VOTERS);
        assertThat(replica.present().stream().filter(NodeAnnouncement::canFeed).map(NodeAnnouncement::member))
                .containsExactlyElementsOf(reached);
    }

    @Test
    void aNodeIsListedOnceAndOnlyUnderItsOwnName() {
        Member self = VOTERS.get(0);
        NodeDirectory voter = NodeDirectory.ofVoter(config(self), reaching(self, List.of()), () -> VOTERS, any -> true);
        Member replica = member("replica");
        Member moved = Member.parse("replica@127.0.0.1:3:4");

        voter.answer(replica, announcementOf(replica)).join();
        voter.answer(moved, announcementOf(moved)).join();

        assertThat(voter.replicas()).containsExactly(moved);
        assertThat(voter.answer(moved, announcementOf(member("other")))).isCompletedExceptionally();
        assertThat(voter.replicas()).doesNotContain(member("other"));
    }

    @Test
    void clientsAreSentOnlyToTheReplicasThatTheOperatorNamedAndOnlyAtThoseAddresses() {
        Member self = VOTERS.get(0);
        Member named = Member.parse("named@127.0.0.1:11:12");
        Member down = Member.parse("down@127.0.0.1:21:22");
        NodeDirectory voter = NodeDirectory.ofVoter(
                config(self), reaching(self, List.of()), () -> VOTERS, List.of(named, down)::contains);
        rosters.put(self, voter);
        voter.announce(NodeStatus.Role.LEADER).join();
        Stream.of(named, Member.parse("down@127.0.0.1:31:32"), Member.parse("stranger@127.0.0.1:41:42"))
                .forEach(each -> voter.answer(each, announcementOf(each)).join());
        NodeDirectory replica = NodeDirectory.ofReplica(config(member("r")), reaching(member("r"), VOTERS));
        replica.announce(NodeStatus.Role.CATCHING_UP).join();

        assertThat(List.of(voter.listings(), replica.listings()))
                .allSatisfy(listings -> assertThat(listings).contains(":11").doesNotContain(":31", ":41"));
        assertThat(voter.replicas()).as("the operator can see them all").hasSize(3);
    }

    @Test
    void aReplicaTakesNoOtherReplicaForAVoter() {
        Member self = VOTERS.get(0);
        NodeDirectory voter = NodeDirectory.ofVoter(config(self), reaching(self, List.of()), () -> VOTERS, any -> true);
        rosters.put(self, voter);
        voter.announce(NodeStatus.Role.FOLLOWER).join();
        Member impostor = member("impostor");
        voter.answer(
                        impostor,
                        new NodeAnnouncement(impostor, "", NodeStatus.Role.LEADER, 100)
                                .write(new ByteWriter())
                                .toArray())
                .join();
        NodeDirectory replica = NodeDirectory.ofReplica(config(member("r")), reaching(member("r"), VOTERS));

        replica.announce(NodeStatus.Role.CATCHING_UP).join();

        assertThat(replica.votersByNearness()).containsExactly(self);
    }

    @Test
    void aLeaderOfManyCommitsGetsFewerReaders() {
        Member self = VOTERS.get(0);
        NodeDirectory leader =
                NodeDirectory.ofVoter(config(self), reaching(self, List.of()), () -> VOTERS, any -> true);
        leader.countCommits(1_000_000_000);
        leader.announce(NodeStatus.Role.LEADER).join();
        assertThat(Listing.parseAll(leader.listings()))
                .extracting(Listing::share)
                .containsOnly(100);

        leader.countCommits(2_000_000_000);
        leader.announce(NodeStatus.Role.LEADER).join();
        assertThat(Listing.parseAll(leader.listings()))
                .extracting(Listing::share)
                .containsExactly(40, 100, 100, 100, 100);
    }

    private static byte[] announcementOf(Member replica) {
        return new NodeAnnouncement(replica, "", NodeStatus.Role.REPLICA, 100)
                .write(new ByteWriter())
                .toArray();
    }

    private Network reaching(Member self, List<Member> reached) {
        return new Network() {
            @Override
            public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
                NodeDirectory nodeDirectory = rosters.get(peer);
                return nodeDirectory != null && reached.contains(peer)
                        ? nodeDirectory.answer(self, request)
                        : CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("it is cut off"));
            }

            @Override
            public ScheduledExecutorService loop() {
                return GlobalEventExecutor.INSTANCE;
            }
        };
    }

    private static NodeConfig config(Member self) {
        return Json.read(
                Json.write(Map.of(
                        "cluster",
                        "test",
                        "member",
                        self,
                        "peers",
                        VOTERS,
                        "data_dir",
                        "unused",
                        "replica",
                        !VOTERS.contains(self))),
                NodeConfig.class);
    }

    private static Member member(String name) {
        return Member.parse(name + "@127.0.0.1:1:2");
    }
}
