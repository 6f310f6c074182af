package io.fedcat.harness.peers.zookeeper;

import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.harness.peers.keyed.MergingCuts;
import io.fedcat.harness.peers.keyed.Shelf;
import io.fedcat.harness.peers.keyed.Value;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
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

/** One client's session. ZooKeeper numbers a node's versions from 0, and tables count their writes from 1. */
final class ZooKeeperClient implements MergingCuts.Fetch, Shelf {
    /** A client leaves a silent node after two thirds of this. Less would expire sessions in every election. */
    private static final int SESSION_TIMEOUT_MS = 3000;

    private static final byte[] NOTHING = {};

    private final Loop loop;
    private final String ensemble;
    private @Nullable ZooKeeper session;

    ZooKeeperClient(Loop loop, String ensemble) {
        this.loop = loop;
        this.ensemble = ensemble;
    }

    /**
     * The two requests go out together, since a session keeps their order. Asking first whether the table has changed
     * would add a round trip to most of Tidewater's reads.
     */
    @Override
    public CompletableFuture<MergingCuts.Held> fetch(MergingCuts.Held held) {
        return read(pathOf(held.table()))
                .thenApply(value -> new MergingCuts.Held(Value.decode(value, held.table()), 0));
    }

    @Override
    public CompletableFuture<Long> raise(String key) {
        return loop.persist(() -> multi(List.of(Op.setData("/" + key, NOTHING, -1))))
                .thenCompose(results -> results.get(0) instanceof OpResult.SetDataResult set
                        ? CompletableFuture.completedFuture((long) set.getStat().getVersion())
                        : loop.persist(() -> multi(List.of(create("/" + key, NOTHING))))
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
        return loop.persist(() -> multi(ops))
                .thenCompose(results -> results.get(0) instanceof OpResult.ErrorResult
                        ? loop.persist(() -> read(path)).thenApply(stored -> Arrays.equals(stored, value))
                        : CompletableFuture.completedFuture(true));
    }

    @Override
    public void close() {
        ZooKeeper open = session;
        if (open != null) {
            // Closing waits for the ensemble.
            loop.context().executeBlocking(() -> open.close(0), false);
        }
    }

    private CompletableFuture<byte[]> read(String path) {
        CompletableFuture<byte[]> value = new CompletableFuture<>();
        ZooKeeper open = session();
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
    private CompletableFuture<List<OpResult>> multi(List<Op> ops) {
        CompletableFuture<List<OpResult>> verdict = new CompletableFuture<>();
        session().multi(ops, (code, unusedPath, unused, results) -> complete(verdict, results, code), null);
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

    private ZooKeeper session() {
        if (session == null || !session.getState().isAlive()) {
            try {
                session = new ZooKeeper(ensemble, SESSION_TIMEOUT_MS, event -> {});
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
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
