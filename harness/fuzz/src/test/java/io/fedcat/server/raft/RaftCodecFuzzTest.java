package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.storage.Generations;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Bytes are a Raft message or malformed. This is in the server's package, since the codec is not public. */
class RaftCodecFuzzTest {
    static Stream<byte[]> seeds() {
        return Stream.of(RaftCodec.encode(
                RequestVoteRequest.newBuilder()
                        .setGroupId("catalog")
                        .setServerId("a")
                        .setPeerId("b")
                        .setTerm(2)
                        .setLastLogTerm(1)
                        .setLastLogIndex(9)
                        .setPreVote(false)
                        .build(),
                Generations.of(Member.parse("n1@host:1:2"), 3)));
    }

    @MethodSource("seeds")
    @FuzzTest
    void isAMessageOrMalformed(byte[] bytes) {
        try {
            RaftCodec.Envelope envelope = RaftCodec.decode(bytes);
            assertThat(RaftCodec.decode(RaftCodec.encode(envelope.message(), envelope.generations())))
                    .isEqualTo(envelope);
        } catch (CatalogException refusal) {
            assertThat(refusal.problem().code()).isEqualTo(ErrorCode.MALFORMED);
        }
    }
}
