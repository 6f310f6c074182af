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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library's timers defer to the failure detector. That must not slow the elections that are needed. */
class ElectionsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatAnswersLooksButSendsNothingIsReplaced(int size) throws IOException {
        try (Group group = new Group(directory, size, 1000)) {
            Voter leader = electAndWatch(group);
            long term = leader.disk.term();

            // Without pre-votes the library's timers elect nobody, so only the detector can.
            group.voters.forEach(voter -> voter.tap =
                    (request, deliver) -> (request instanceof AppendEntriesRequest append && append.getTerm() == term)
                                    || (request instanceof RequestVoteRequest vote && vote.getPreVote())
                            ? new CompletableFuture<>()
                            : deliver.get());

            eventually("a new leader", () -> followers(group, leader).stream().anyMatch(Voter::leads));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aSplitVoteIsTriedAgainWithoutTheGraceForATrustedLeader(int size) throws IOException {
        try (Group group = new Group(directory, size, 1000)) {
            Voter leader = electAndWatch(group);
            long term = leader.disk.term();
            List<Voter> followers = followers(group, leader);
            // Nobody hears of a rival before it has voted for itself.
            group.voters.forEach(voter -> voter.tap = (request, deliver) -> Voter.lost());
            followers.forEach(voter -> voter.candidacy.stand(term));
            eventually(
                    "each has stood, and trusts nobody",
                    () -> followers.stream()
                            .allMatch(voter -> voter.disk.term() > term
                                    && !voter.raft.timeouts().trustsLeader()));

            assertThat(followers)
                    .as("the wait before they stand again")
                    .allMatch(voter -> voter.raft.timeouts().followerMs()
                            < voter.raft.timeouts().leaderMs());

            // A candidate saves its term before it asks for votes, so requests of the split term may still be on their
            // way.
            group.voters.forEach(voter -> voter.tap =
                    (request, deliver) -> request instanceof RequestVoteRequest vote && vote.getTerm() == term + 1
                            ? Voter.lost()
                            : deliver.get());

            eventually(
                    "a leader of a later term",
                    () -> group.voters.stream().anyMatch(voter -> voter.leads() && voter.disk.term() > term + 1));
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
                        .allMatch(voter -> voter.raft.timeouts().trustsLeader()));
        return leader;
    }

    private static List<Voter> followers(Group group, Voter leader) {
        return group.voters.stream().filter(voter -> !voter.equals(leader)).toList();
    }
}
