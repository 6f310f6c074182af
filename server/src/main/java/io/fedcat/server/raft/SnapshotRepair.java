package io.fedcat.server.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.fedcat.server.history.HistoryFiles;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks this leader's snapshot when a follower has found it bad, and writes it anew from memory. It never stops the node for
 * what it finds, since this heap may be the only good copy of the catalog.
 */
final class SnapshotRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotRepair.class);
    private static final String DESCRIPTION = "its description";

    /**
     * The next leader's files may be bad too. If the two handed over at once, they would do little else, and the catalog clock,
     * which must take the bad history away, would hardly move.
     */
    private static final long MIN_TENURE_MS = 10_000;

    private final Executor thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-snapshot-repair", true));
    private final Node node;
    private final SnapshotStore store;
    private final SnapshotFiles files;
    private final ReplicatedCatalog machine;

    SnapshotRepair(Node node, SnapshotStore store, SnapshotFiles files, ReplicatedCatalog machine) {
        this.files = files;
        this.node = node;
        this.store = store;
        this.machine = machine;
    }

    /**
     * Returns the reply that the library is to see. A complaint is held back during the repair, and for at least a second, since
     * the library answers it with the next offer.
     */
    CompletableFuture<Message> follow(InstallSnapshotRequest offer, CompletableFuture<Message> reply) {
        // If damage has lowered the index, a follower may take the snapshot for an old one, and never look at it.
        boolean misplaced = offer.getMeta().getLastIncludedIndex() != store.getLastSnapshotIndex();
        return reply.thenCompose(answer -> misplaced || isComplaint(answer)
                ? new CompletableFuture<Message>()
                        .completeOnTimeout(answer, 1, SECONDS)
                        .thenCombine(CompletableFuture.runAsync(this::repair, thread), (held, unused) -> held)
                : CompletableFuture.completedFuture(answer));
    }

    private static boolean isComplaint(Message answer) {
        return answer instanceof ErrorResponse error && error.getErrorCode() == SnapshotSender.DAMAGED.getNumber();
    }

    private void repair() {
        List<String> damaged = damagedParts();
        if (damaged.isEmpty()) {
            return;
        }
        LOG.warn("This node's snapshot is damaged in {}. Writing a new one from memory.", damaged);
        files.foundDamaged(damaged);
        Applied applied = machine.applied();
        if (applied.index() == store.getLastSnapshotIndex()
                && damaged.stream().anyMatch(SnapshotRepair::holdsCatalog)) {
            // The library takes no second snapshot at one index, and the next entry may need the very follower that
            // waits.
            rewriteCatalog(applied);
        } else {
            CompletableFuture<Status> taken = new CompletableFuture<>();
            node.snapshot(taken::complete);
            if (!taken.join().isOk()) {
                // Another is being taken. The follower complains again if that is no better.
                return;
            }
        }
        damaged = damagedParts();
        Leadership leadership = machine.leadership();
        if (!damaged.isEmpty() && leadership != null && leadership.ageMs() >= MIN_TENURE_MS) {
            LOG.error(
                    "This node's snapshot is still damaged in {}, so no follower can copy it. Handing the leadership over."
                            + " A file of history leaves with the horizon. To be rid of it sooner, and only while the other"
                            + " voters serve, empty this node's data directory.",
                    damaged);
            node.transferLeadershipTo(PeerId.ANY_PEER);
        }
    }

    private List<String> damagedParts() {
        try (SnapshotReader snapshot = store.open()) {
            if (snapshot == null) {
                return List.of(DESCRIPTION);
            }
            SnapshotDescription description = SnapshotDescription.read(snapshot);
            return description.files().keySet().stream()
                    .filter(name -> !description.matches(name, Path.of(snapshot.getPath(), name)))
                    .toList();
        } catch (IOException | RuntimeException e) {
            return List.of(DESCRIPTION);
        }
    }

    private static boolean holdsCatalog(String name) {
        return !name.equals(DESCRIPTION) && !HistoryFiles.isHistory(name);
    }

    private void rewriteCatalog(Applied applied) {
        try (SnapshotReader snapshot = store.open()) {
            if (snapshot != null && SnapshotDescription.read(snapshot).index() == applied.index()) {
                SnapshotDescription old = SnapshotDescription.read(snapshot);
                TreeMap<String, String> kept = new TreeMap<>(old.files());
                kept.keySet().removeIf(SnapshotRepair::holdsCatalog);
                // A crash in between leaves a snapshot that loads, and that is repaired again if a follower needs it.
                kept.put(
                        SnapshotFile.NAME,
                        Integer.toString(SnapshotFile.replace(applied.hash(), applied.catalog(), snapshot)));
                store.describeAnew(snapshot, new SnapshotDescription(old.meta(), kept));
            }
        } catch (IOException e) {
            throw Halt.because("the snapshot cannot be written anew", e);
        }
    }
}
