package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.storage.Generations;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RaftCodecTest {
    private static final int CHECKSUM_BYTES = 6;
    private static final EntryMeta ENTRY = EntryMeta.newBuilder()
            .setTerm(2)
            .setType(EntryType.ENTRY_TYPE_DATA)
            .setDataLen(8)
            .build();

    @Test
    void noBitOfAnAppendFlipsUnnoticed() {
        byte[] sent = RaftCodec.encode(append(ENTRY), Generations.NONE);
        assertThat(RaftCodec.decode(sent).message()).isEqualTo(append(ENTRY));

        // The first byte names the type, and another type's message has no entries to store.
        for (int bit = Byte.SIZE; bit < Byte.SIZE * sent.length; bit++) {
            byte[] damaged = sent.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> RaftCodec.decode(damaged), "bit %s", bit).isInstanceOf(CatalogException.class);
        }
    }

    @Test
    void anEarlierReleaseSendsTheLibrarysChecksumsInstead() {
        AppendEntriesRequest earlier = append(ENTRY.toBuilder().setChecksum(7).build());

        assertThat(RaftCodec.decode(withoutOurChecksum(earlier)).message()).isEqualTo(earlier);
        assertThatThrownBy(() -> RaftCodec.decode(withoutOurChecksum(append(ENTRY))))
                .hasMessageContaining("checksum");
    }

    private static byte[] withoutOurChecksum(AppendEntriesRequest append) {
        byte[] sent = RaftCodec.encode(append, Generations.NONE);
        return Arrays.copyOf(sent, sent.length - CHECKSUM_BYTES);
    }

    private static AppendEntriesRequest append(EntryMeta entry) {
        return AppendEntriesRequest.newBuilder()
                .setGroupId("catalog")
                .setServerId("a")
                .setPeerId("b")
                .setTerm(2)
                .setPrevLogTerm(1)
                .setPrevLogIndex(9)
                .setCommittedIndex(9)
                .addEntries(entry)
                .setData(ByteString.copyFromUtf8("a commit"))
                .build();
    }
}
