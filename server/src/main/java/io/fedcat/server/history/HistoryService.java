package io.fedcat.server.history;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.history.VersionEntry;
import io.fedcat.catalog.history.Versions;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * A voter's answers to {@link RemoteHistory}. It needs no quorum round, because an applied entry is committed and never
 * changes. The replica has confirmed its own catalog, and asks only for entries that this catalog names.
 *
 * <p>A request holds a version, a table, and how many bytes of that version's entry the replica has already. The reply
 * holds that entry's length and its next bytes, which are all of them unless it is too large for one message. Then come
 * the version and the entry of each of the table's earlier commits, as far as the reply has room.
 */
public final class HistoryService {
    private static final int MAX_ENTRIES = 512;
    private static final int MAX_READ_AHEAD_BYTES = 256 << 10;
    private static final int MAX_PIECE_BYTES = 4 << 20;

    private final Executor reader =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("fedcat-history-service", true));
    private final Supplier<Catalog> applied;

    public HistoryService(Supplier<Catalog> applied) {
        this.applied = applied;
    }

    public CompletableFuture<byte[]> answer(Member unusedReplica, byte[] request) {
        ByteReader in = new ByteReader(request);
        return CompletableFuture.supplyAsync(
                () -> read(in.number(), TableName.read(in), in.upTo(Integer.MAX_VALUE)), reader);
    }

    private byte[] read(long version, TableName table, int offset) {
        Versions history = applied.get().versions();
        if (version > history.last()) {
            throw ErrorCode.UNAVAILABLE.exception("this voter has not applied version %d yet", version);
        }
        VersionEntry entry = history.entry(version, table);
        byte[] bytes = entry.encoded();
        ByteWriter out = new ByteWriter()
                .number(bytes.length)
                .bytes(Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + MAX_PIECE_BYTES)));
        for (int sent = 1; sent < MAX_ENTRIES && out.size() < MAX_READ_AHEAD_BYTES; sent++) {
            long previous = entry.previous(table);
            if (previous < Math.max(1, history.first())) {
                break;
            }
            entry = history.entry(previous, table);
            bytes = entry.encoded();
            if (bytes.length > MAX_READ_AHEAD_BYTES) {
                break;
            }
            out.number(previous).bytes(bytes);
        }
        return out.toArray();
    }
}
