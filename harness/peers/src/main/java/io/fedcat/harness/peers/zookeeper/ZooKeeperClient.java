package io.fedcat.harness.peers.zookeeper;

import io.fedcat.harness.peers.keyed.Hedger;
import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.harness.peers.keyed.MergingCuts;
import io.fedcat.harness.peers.keyed.Shelf;
import io.fedcat.harness.peers.keyed.Value;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * One client. For a quick failover it has two sessions, each with its own half of the nodes, and hedges between them.
 * ZooKeeper numbers a node's versions from 0, and tables count their writes from 1.
 */
final class ZooKeeperClient implements MergingCuts.Fetch, Shelf {
    /** A client leaves a silent node after two thirds of this. Less would expire sessions in every election. */
    private static final int SESSION_TIMEOUT_MS = 3000;

    private static final byte[] NOTHING = {};

    private final Loop loop;
    private final List<List<URI>> nodesOfSession;
    private final @Nullable ZooKeeper[] sessions;
    private final Hedger hedger;

    ZooKeeperClient(Loop loop, List<URI> nodes, boolean quickFailover) {
        this.loop = loop;
        List<URI> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        int half = nodes.size() / 2;
        this.nodesOfSession = quickFailover && half > 0
                ? List.of(shuffled.subList(0, half), shuffled.subList(half, nodes.size()))
                : List.of(shuffled);
        this.sessions = new ZooKeeper[nodesOfSession.size()];
        this.hedger = new Hedger(loop, sessions.length, quickFailover, Hedger.SilentRoute.SKIP);
    }

    /**
     * The two requests go out together, since a session keeps their order. Asking first whether the table has changed
     * would add a round trip to most of Tidewater's reads.
     */
    @Override
    public CompletableFuture<MergingCuts.Held> fetch(MergingCuts.Held held) {
        // Opened with the first read, before the generator ties its threads, and any that they start, to one core each.
        session(hedger.standby());
        return hedger.read(route -> read(route, pathOf(held.table())))
                .thenApply(value -> new MergingCuts.Held(Value.decode(value, held.table()), 0));
    }

    @Override
    public CompletableFuture<Long> raise(String key) {
        return hedger.write(route -> multi(route, List.of(Op.setData("/" + key, NOTHING, -1))))
                .thenCompose(results -> results.get(0) instanceof OpResult.SetDataResult set
                        ? CompletableFuture.completedFuture((long) set.getStat().getVersion())
                        : hedger.write(route -> multi(route, List.of(create("/" + key, NOTHING))))
                                .thenCompose(created -> created.get(0) instanceof OpResult.CreateResult
                                        ? CompletableFuture.completedFuture(0L)
                                        : raise(key)));
    }

    @Override
    public CompletableFuture<Boolean> write(Table table, @Nullable Fence fence) {
        String path = pathOf(table);
        byte[] value = Value.encode(table);
        List<Op> ops = new ArrayList<>(2);
        ops.add(
                table.changedAt() == 1
                        ? create(path, value)
                        : Op.setData(path, value, Math.toIntExact(table.changedAt() - 2)));
        if (fence != null) {
            ops.add(Op.check("/" + fence.key(), Math.toIntExact(fence.number())));
        }
        // A retry fails if an earlier try got through, and then finds its own write.
        return hedger.write(route -> multi(route, ops))
                .thenCompose(results -> results.get(0) instanceof OpResult.ErrorResult
                        ? hedger.write(route -> read(route, path)).thenApply(stored -> Arrays.equals(stored, value))
                        : CompletableFuture.completedFuture(true));
    }

    @Override
    public void close() {
        for (ZooKeeper open : sessions) {
            if (open != null) {
                // Closing waits for the ensemble.
                loop.context().executeBlocking(() -> open.close(0), false);
            }
        }
    }

    private CompletableFuture<byte[]> read(int route, String path) {
        CompletableFuture<byte[]> value = new CompletableFuture<>();
        ZooKeeper open = session(route);
        AtomicInteger synced = new AtomicInteger();
        open.sync(path, (code, unusedPath, unused) -> synced.set(code), null);
        open.getData(
                path,
                false,
                (code, unusedPath, unused, data, stat) -> complete(value, synced.get() == 0 ? data : null, code),
                null);
        return value;
    }

    /** It fails only if the ensemble gave no verdict. */
    private CompletableFuture<List<OpResult>> multi(int route, List<Op> ops) {
        CompletableFuture<List<OpResult>> verdict = new CompletableFuture<>();
        session(route).multi(ops, (code, unusedPath, unused, results) -> complete(verdict, results, code), null);
        return verdict;
    }

    private <T> void complete(CompletableFuture<T> future, @Nullable T result, int code) {
        loop.execute(() -> {
            if (result == null) {
                future.completeExceptionally(ErrorCode.UNAVAILABLE.exception("%s", KeeperException.Code.get(code)));
            } else {
                future.complete(result);
            }
        });
    }

    private ZooKeeper session(int route) {
        ZooKeeper session = sessions[route];
        if (session == null || !session.getState().isAlive()) {
            List<URI> nodes = nodesOfSession.get(route);
            try {
                session = new ZooKeeper(
                        nodes.get(0).getAuthority(), SESSION_TIMEOUT_MS, event -> {}, false, new NodeRotation(nodes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            sessions[route] = session;
        }
        return session;
    }

    private static Op create(String path, byte[] value) {
        return Op.create(path, value, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    private static String pathOf(Table table) {
        return "/" + table.name();
    }
}
