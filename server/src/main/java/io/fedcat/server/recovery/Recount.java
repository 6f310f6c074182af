package io.fedcat.server.recovery;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.Network;
import io.fedcat.server.storage.DiskState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a voter that is joining or leaving from counting a vote or an acknowledgement that has been forgotten (clause
 * 10). A recovering voter may leave such a node out of its survey, and so not learn from it what it promised. It does
 * learn that from the rest of a majority, provided that they all held their promises at one moment.
 */
public final class Recount {
    private final Member self;
    private final Network peers;
    private final DiskState disk;

    private long term;

    /** The start id of each process that has replied in that term. */
    private final Map<Member, Long> counted = new HashMap<>();

    public Recount(Member self, Network peers, DiskState disk) {
        this.self = self;
        this.peers = peers;
        this.disk = disk;
    }

    public boolean isNeeded() {
        return !disk.voterSet().keeps(self);
    }

    /**
     * Makes a request, and gives its reply once every process that has replied in this term proves to be still running.
     * If one has ended, no reply counts any more, so the term runs out and the next one does without it.
     */
    public <T> CompletableFuture<T> call(long requestTerm, Member voter, Supplier<CompletableFuture<T>> request) {
        if (!disk.voters().contains(voter)) {
            return request.get();
        }
        return DiskReport.ask(peers, voter)
                .thenCompose(before -> request.get()
                        .thenCompose(reply ->
                                count(requestTerm, voter, before.startId()).thenApply(unused -> reply)));
    }

    private synchronized CompletableFuture<Void> count(long requestTerm, Member voter, long startId) {
        if (requestTerm < term) {
            throw ErrorCode.UNAVAILABLE.exception("term %d is over", requestTerm);
        }
        if (requestTerm > term) {
            term = requestTerm;
            counted.clear();
        }
        counted.putIfAbsent(voter, startId);
        return CompletableFuture.allOf(counted.entrySet().stream()
                .map(each -> requireRunning(each.getKey(), each.getValue()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> requireRunning(Member voter, long startId) {
        return DiskReport.ask(peers, voter).thenAccept(report -> {
            if (report.startId() != startId) {
                throw ErrorCode.UNAVAILABLE.exception("%s has restarted since it was counted", voter.name());
            }
        });
    }
}
