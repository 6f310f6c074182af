package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.fedcat.server.storage.Generations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library's timers defer to the failure detector. That must not slow the elections that are needed. */
class ElectionsTest {
    /** An election timeout and the grace for a trusted leader. Nothing sooner can have waited for that grace. */
    private static final Duration WITH_GRACE = Duration.ofSeconds(3);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatAnswersLooksButSendsNothingIsReplaced(int size) throws IOException {
        try (Group group = new Group(directory, size, 1000)) {
            Voter leader = electAndWatch(group);
            long term = leader.disk.term();

            Instant began = Instant.now();
            group.voters.forEach(voter -> voter.tap =
                    (request, deliver) -> request instanceof AppendEntriesRequest append && append.getTerm() == term
                            ? new CompletableFuture<>()
                            : deliver.get());

            eventually("a new leader", () -> followers(group, leader).stream().anyMatch(Voter::leads));
            assertThat(Duration.between(began, Instant.now())).isLessThan(WITH_GRACE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aSplitVoteCostsOneElectionTimeout(int size) throws IOException {
        try (Group group = new Group(directory, size, 1000)) {
            Voter leader = electAndWatch(group);
            long split = leader.disk.term() + 1;
            List<Voter> followers = followers(group, leader);
            // Nobody hears of a rival before it has voted for itself.
            group.voters.forEach(voter -> voter.tap =
                    (request, deliver) -> request instanceof RequestVoteRequest vote && vote.getTerm() == split
                            ? Voter.lost()
                            : deliver.get());

            Instant began = Instant.now();
            followers.forEach(voter -> voter.candidacy.stand(split - 1));

            eventually(
                    "a leader of a later term",
                    () -> group.voters.stream().anyMatch(voter -> voter.leads() && voter.disk.term() > split));
            assertThat(Duration.between(began, Instant.now())).isLessThan(WITH_GRACE);
        }
    }

    @Test
    void aLeaderWhoseFollowersAnswerLateHelpsNobodyToDeposeIt() throws Exception {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter leader = group.elect(3);
            Voter rival = followers(group, leader).get(0);
            group.voters.forEach(voter -> voter.tap = (request, deliver) -> new CompletableFuture<>());
            Thread.sleep(leader.config.electionTimeoutMs() + 200);

            RequestVoteRequest preVote = RequestVoteRequest.newBuilder()
                    .setGroupId(RaftNode.GROUP)
                    .setServerId(PeerIds.of(rival.config.member()).toString())
                    .setPeerId(PeerIds.of(leader.config.member()).toString())
                    .setPreVote(true)
                    .setTerm(leader.disk.term() + 1)
                    .setLastLogTerm(leader.disk.position().term())
                    .setLastLogIndex(leader.disk.position().index())
                    .build();
            Message reply = RaftCodec.decode(leader.raft
                            .inbox()
                            .receive(rival.config.member(), RaftCodec.encode(preVote, Generations.NONE))
                            .join())
                    .message();

            assertThat(((RequestVoteResponse) reply).getGranted()).isFalse();
        }
    }

    private static Voter electAndWatch(Group group) throws IOException {
        Voter leader = group.elect(group.voters.size());
        group.voters.forEach(voter -> voter.failureDetector.start());
        leader.write(1);
        eventually(
                "the followers trust it",
                () -> followers(group, leader).stream()
                        .allMatch(voter -> voter.raft.timeouts().followerMs() >= WITH_GRACE.toMillis()));
        return leader;
    }

    private static List<Voter> followers(Group group, Voter leader) {
        return group.voters.stream().filter(voter -> !voter.equals(leader)).toList();
    }
}
