package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import io.fedcat.model.error.ErrorCode;
import java.util.List;

/**
 * Takes out of a leader's request what this follower has applied already. The library still judges and answers the rest.
 *
 * <p>Left alone, the library refuses a request that begins below its snapshot, and a leader only ever steps further back.
 * It also acknowledges any entries up to its applied index without storing or comparing them. {@code
 * journal/bugs/catalog/a-follower-refused-what-it-had-applied.md} says why these rules are safe.
 *
 * @param index of the last entry that this node has applied
 */
record AppliedPrefix(long index) {
    AppendEntriesRequest removeFrom(AppendEntriesRequest append) {
        long previous = append.getPrevLogIndex();
        if (previous >= index) {
            return append;
        }
        List<EntryMeta> entries = append.getEntriesList();
        List<EntryMeta> dropped = entries.subList(0, (int) Math.min(entries.size(), index - previous));
        requireNoneCounted(dropped, append);
        AppendEntriesRequest.Builder rest = append.toBuilder().clearEntries().clearData();
        if (previous + dropped.size() < index) {
            // Every log matches at index 0, and a heartbeat commits nothing beyond its predecessor.
            return rest.setPrevLogIndex(0).setPrevLogTerm(0).build();
        }
        int droppedBytes = Math.toIntExact(
                dropped.stream().mapToLong(EntryMeta::getDataLen).sum());
        // The term is the leader's, so that the library compares the two logs there before it stores anything.
        return rest.setPrevLogIndex(index)
                .setPrevLogTerm(dropped.get(dropped.size() - 1).getTerm())
                .addAllEntries(entries.subList(dropped.size(), entries.size()))
                .setData(append.getData().substring(droppedBytes))
                .build();
    }

    /** At index 0 the library answers that the snapshot is not newer, and the leader goes on with the entries after it. */
    InstallSnapshotRequest removeFrom(InstallSnapshotRequest install) {
        return install.getMeta().getLastIncludedIndex() > index
                ? install
                : install.toBuilder()
                        .setMeta(install.getMeta().toBuilder().setLastIncludedIndex(0))
                        .build();
    }

    /**
     * A leader counts the acknowledgements of its own term's uncommitted entries. If this node has applied something in
     * their place, the request is out of date, or this node is from a history that was given up.
     */
    private void requireNoneCounted(List<EntryMeta> dropped, AppendEntriesRequest append) {
        long entryIndex = append.getPrevLogIndex();
        for (EntryMeta entry : dropped) {
            entryIndex++;
            if (entryIndex > append.getCommittedIndex() && entry.getTerm() == append.getTerm()) {
                throw ErrorCode.UNAVAILABLE.exception(
                        "this node has applied the log up to %s, so it cannot store the uncommitted entry %s",
                        index, entryIndex);
            }
        }
    }
}
