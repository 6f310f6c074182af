package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Notices when the library has given up on a follower. If a late refusal of an append crosses a snapshot, it discards the
 * snapshot's reply but goes on waiting for it, and sends that follower only heartbeats for the rest of the term.
 */
final class StalledFollowers {
    /** After a snapshot, a follower is sent another, a probe or a tick in a fraction of this. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Ended(long term, long atNanos) {}

    /** The followers that have been sent nothing but heartbeats since their snapshot ended. */
    private final Map<String, Ended> quiet = new ConcurrentHashMap<>();

    void snapshotEnded(String follower, long term, long nowNanos) {
        quiet.put(follower, new Ended(term, nowNanos));
    }

    /** Notes a request, and says, once, whether it shows a stall. */
    boolean isShownBy(String follower, Message request, long nowNanos) {
        Ended ended = quiet.get(follower);
        if (ended == null) {
            return false;
        }
        boolean heartbeat = request instanceof AppendEntriesRequest append
                && append.getTerm() == ended.term
                && append.getEntriesCount() == 0
                && !append.hasData();
        if (heartbeat && nowNanos - ended.atNanos < PATIENCE_NANOS) {
            return false;
        }
        return quiet.remove(follower, ended) && heartbeat;
    }
}
