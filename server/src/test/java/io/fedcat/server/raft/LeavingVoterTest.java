package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;
import static io.fedcat.server.raft.Voter.lost;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeavingVoterTest {
    @Test
    void itWinsMidwayWithARecountAndThenLetsTheLastVoterWin(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 2, 1000)) {
            Voter staying = group.elect(2);
            Voter leaving = group.voters.get(1 - group.voters.indexOf(staying));
            staying.write(1);

            // The first half of the change arrives, but the leader never learns that, and cannot win again.
            leaving.tap = (request, deliver) -> request instanceof RequestVoteRequest
                            || leaving.disk.voterSet().isJoint()
                    ? lost()
                    : deliver.get()
                            .thenCompose(reply -> leaving.disk.voterSet().isJoint() ? lost() : completedFuture(reply));
            // The second half stays on the disk of the voter that is leaving.
            staying.tap =
                    (request, deliver) -> isAlone(leaving, staying) || endsTheChange(request) ? lost() : deliver.get();
            staying.raft.removeVoter(leaving.config.member());
            eventually("the voter that is leaving ends the change", () -> isAlone(leaving, staying));
            assertThat(staying.reportsGiven).as("queries of the recount").hasPositiveValue();
            assertThat(staying.disk.voterSet().isJoint()).isTrue();

            leaving.tap = Voter.Tap.NONE;

            eventually("the other is the only voter", () -> staying.leads() && isAlone(staying, staying));
        }
    }

    private static boolean isAlone(Voter accordingTo, Voter voter) {
        return accordingTo.disk.voters().equals(List.of(voter.config.member()));
    }

    private static boolean endsTheChange(Message request) {
        return request instanceof AppendEntriesRequest append
                && append.getEntriesList().stream()
                        .anyMatch(entry -> entry.getPeersCount() == 1 && entry.getOldPeersCount() == 0);
    }
}
