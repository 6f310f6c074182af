package io.fedcat.server.history;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.history.HistoryArchive;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read replica's archive of history. The replica keeps no sealed segment, so its memory and its start do not depend on
 * the rate of commits. A query about the past fetches the entries that it needs from a voter's {@link HistoryService}.
 */
public final class RemoteHistory implements HistoryArchive {
    private static final long TIMEOUT_MS = 1500;

    private final Network peers;
    private final Supplier<List<Member>> voters;

    /** The entries that came with the last reply to this thread, by version. Entries never change, so none goes stale. */
    @SuppressWarnings("ThreadLocalUsage") // A process has one archive, but tests run several nodes in one.
    private final ThreadLocal<Map<Long, byte[]>> readAhead = ThreadLocal.withInitial(HashMap::new);

    private volatile @Nullable Member lastAnswered;

    /** @param voters the voters that may be asked, the best first */
    public RemoteHistory(Network peers, Supplier<List<Member>> voters) {
        this.peers = peers;
        this.voters = voters;
    }

    /** Returns the same catalog without the heap's copy of its sealed segments. */
    public Catalog offload(Catalog catalog) {
        return catalog.withHistoryArchived(catalog.versions().lastSealed(), this);
    }

    @Override
    public byte[] entry(long version, TableName table) {
        Map<Long, byte[]> fetched = readAhead.get();
        byte[] known = fetched.get(version);
        if (known != null) {
            return known;
        }
        fetched.clear();
        ByteWriter entry = new ByteWriter();
        while (true) {
            ByteReader reply = fetch(version, table, entry.size());
            long length = reply.number();
            entry.raw(reply.bytes());
            while (reply.remaining() > 0) {
                fetched.put(reply.number(), reply.bytes());
            }
            if (entry.size() >= length) {
                return entry.toArray();
            }
        }
    }

    private ByteReader fetch(long version, TableName table, int offset) {
        byte[] request = TableName.write(new ByteWriter().number(version), table)
                .number(offset)
                .toArray();
        List<Member> candidates = new ArrayList<>(voters.get());
        Member preferred = lastAnswered;
        if (candidates.remove(preferred)) {
            candidates.add(0, preferred);
        }
        String trouble = "no voter is within reach";
        for (Member voter : candidates) {
            try {
                byte[] reply = peers.call(voter, MessageType.HISTORY, request, TIMEOUT_MS)
                        .join();
                lastAnswered = voter;
                return new ByteReader(reply);
            } catch (CompletionException e) {
                trouble = voter.name() + " failed (" + Problem.of(e).message() + ")";
            }
        }
        throw ErrorCode.UNAVAILABLE.exception(
                "this read replica cannot fetch the history of version %d: %s", version, trouble);
    }
}
