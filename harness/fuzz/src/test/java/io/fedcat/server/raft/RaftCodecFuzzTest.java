package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.Message;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Bytes are a Raft message or malformed. This is in the server's package, since the codec is not public. */
class RaftCodecFuzzTest {
    static Stream<byte[]> seeds() {
        return Stream.of(RaftCodec.encode(RequestVoteRequest.newBuilder()
                .setGroupId("catalog")
                .setServerId("a")
                .setPeerId("b")
                .setTerm(2)
                .setLastLogTerm(1)
                .setLastLogIndex(9)
                .setPreVote(false)
                .build()));
    }

    @MethodSource("seeds")
    @FuzzTest
    void isAMessageOrMalformed(byte[] bytes) {
        try {
            Message message = RaftCodec.decode(bytes);
            assertThat(RaftCodec.decode(RaftCodec.encode(message))).isEqualTo(message);
        } catch (CatalogException refusal) {
            assertThat(refusal.problem().code()).isEqualTo(ErrorCode.MALFORMED);
        }
    }
}
