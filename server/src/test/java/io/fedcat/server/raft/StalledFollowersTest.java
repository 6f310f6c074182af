package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StalledFollowersTest {
    private static final long LATER = TimeUnit.SECONDS.toNanos(5);
    private static final AppendEntriesRequest HEARTBEAT =
            AppendEntriesRequest.newBuilder().setTerm(2).buildPartial();

    private final StalledFollowers stalls = new StalledFollowers();

    @Test
    void onlyHeartbeatsAfterASnapshotAreReportedOnce() {
        stalls.snapshotEnded("b", 2, 0);

        assertThat(stalls.isShownBy("b", HEARTBEAT, 1)).isFalse();
        assertThat(stalls.isShownBy("b", HEARTBEAT, LATER)).isTrue();
        assertThat(stalls.isShownBy("b", HEARTBEAT, LATER)).isFalse();
    }

    @Test
    void aProbeShowsThatTheLibraryHasCarriedOn() {
        stalls.snapshotEnded("b", 2, 0);
        stalls.isShownBy("b", HEARTBEAT.toBuilder().setData(ByteString.EMPTY).buildPartial(), 1);

        assertThat(stalls.isShownBy("b", HEARTBEAT, LATER)).isFalse();
    }
}
