package io.fedcat.harness.peers.etcd;

import com.google.protobuf.ByteString;
import io.fedcat.harness.peers.keyed.MergingCuts;
import io.fedcat.harness.peers.keyed.Shelf;
import io.fedcat.harness.peers.keyed.Value;
import io.fedcat.model.table.Table;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client's calls to etcd. The numbers are those of the fields in etcd's {@code rpc.proto} and {@code kv.proto}. */
final class EtcdClient implements MergingCuts.Fetch, Shelf {
    private static final int KEY = 1;
    private static final int PUT_VALUE = 2;
    private static final int RANGE_MIN_MOD_REVISION = 10;
    private static final int RANGE_KVS = 2;
    private static final int KV_MOD_REVISION = 3;
    private static final int KV_VERSION = 4;
    private static final int KV_VALUE = 5;
    private static final int HEADER = 1;
    private static final int HEADER_REVISION = 3;
    private static final int TXN_COMPARE = 1;
    private static final int TXN_SUCCESS = 2;
    private static final int TXN_FAILURE = 3;
    private static final int TXN_SUCCEEDED = 2;
    private static final int TXN_RESPONSES = 3;
    private static final int OP_RANGE = 1;
    private static final int OP_PUT = 2;
    private static final int COMPARE_TARGET = 2;
    private static final int COMPARE_KEY = 3;
    private static final int COMPARE_VERSION = 4;
    private static final int COMPARE_MOD_REVISION = 6;
    private static final int TARGET_MOD = 2;

    private final Grpc grpc;

    EtcdClient(Grpc grpc) {
        this.grpc = grpc;
    }

    /** The revision is compared in the range itself, which looks the key up once where a transaction would twice. */
    @Override
    public CompletableFuture<MergingCuts.Held> fetch(MergingCuts.Held held) {
        Proto range = Proto.EMPTY.with(KEY, held.table().name().toString());
        return grpc.read(
                        "Range", held.revision() == 0 ? range : range.with(RANGE_MIN_MOD_REVISION, held.revision() + 1))
                .thenApply(reply -> {
                    Proto entry = reply.message(RANGE_KVS);
                    return entry.has(KV_VALUE)
                            ? new MergingCuts.Held(
                                    Value.decode(entry.bytes(KV_VALUE).toByteArray(), held.table()),
                                    entry.number(KV_MOD_REVISION))
                            : held;
                });
    }

    @Override
    public CompletableFuture<Long> raise(String key) {
        return grpc.write("Put", Proto.EMPTY.with(KEY, key))
                .thenApply(reply -> reply.message(HEADER).number(HEADER_REVISION));
    }

    @Override
    public CompletableFuture<Boolean> write(Table table, @Nullable Fence fence) {
        Proto key = Proto.EMPTY.with(KEY, table.name().toString());
        Proto unfenced = Proto.EMPTY
                .with(
                        TXN_COMPARE,
                        Proto.EMPTY
                                .with(COMPARE_KEY, table.name().toString())
                                .with(COMPARE_VERSION, table.changedAt() - 1))
                .with(
                        TXN_SUCCESS,
                        Proto.EMPTY.with(OP_PUT, key.with(PUT_VALUE, ByteString.copyFrom(Value.encode(table)))))
                .with(TXN_FAILURE, Proto.EMPTY.with(OP_RANGE, key));
        Proto txn = fence == null
                ? unfenced
                : unfenced.with(
                        TXN_COMPARE,
                        Proto.EMPTY
                                .with(COMPARE_TARGET, TARGET_MOD)
                                .with(COMPARE_KEY, fence.key())
                                .with(COMPARE_MOD_REVISION, fence.number()));
        // A retry fails the compare if an earlier try got through, and then finds its own write.
        return grpc.write("Txn", txn)
                .thenApply(reply -> reply.number(TXN_SUCCEEDED) == 1
                        || reply.message(TXN_RESPONSES)
                                        .message(OP_RANGE)
                                        .message(RANGE_KVS)
                                        .number(KV_VERSION)
                                == table.changedAt());
    }

    @Override
    public void close() {
        grpc.close();
    }
}
