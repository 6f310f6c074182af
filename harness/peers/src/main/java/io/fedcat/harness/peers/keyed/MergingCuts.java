package io.fedcat.harness.peers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads as fedcat's client does: one request at a time for a table, with the cuts that are asked for meanwhile sharing
 * the next. Without that, a busy store would be sent more requests for the same cuts than fedcat is.
 */
public final class MergingCuts implements Cuts {
    private static final long RETRY_PAUSE_MS = 20;

    /** A table that was read, with the store's own mark of when it last changed. */
    public record Held(Table table, long revision) {}

    /** One try at a fresh read, which may give back what is held. */
    public interface Fetch {
        CompletableFuture<Held> fetch(Held held);

        void close();
    }

    private record Ask(long askedAt, CompletableFuture<Table> cut) {}

    private final Loop loop;
    private final Fetch store;
    private final Map<TableName, Held> held = new LinkedHashMap<>(4, 0.75f, true);
    private final Set<TableName> toForget = new HashSet<>();

    /** The tables with a request under way, and the cuts that wait for the next. */
    private final Map<TableName, List<Ask>> waiting = new HashMap<>(4);

    public MergingCuts(Loop loop, Fetch store) {
        this.loop = loop;
        this.store = store;
    }

    @Override
    public Executor thread() {
        return loop;
    }

    @Override
    public CompletableFuture<Table> cut(TableName table) {
        Ask ask = new Ask(System.nanoTime(), new CompletableFuture<>());
        boolean idle = !waiting.containsKey(table);
        waiting.computeIfAbsent(table, unused -> new ArrayList<>(1)).add(ask);
        if (idle) {
            sendNext(table);
        }
        return ask.cut;
    }

    @Override
    public void forget(TableName table) {
        toForget.add(table);
    }

    @Override
    public void close() {
        store.close();
    }

    private void sendNext(TableName table) {
        List<Ask> batch = requireNonNull(waiting.remove(table));
        batch.removeIf(MergingCuts::failIfOverdue);
        if (batch.isEmpty()) {
            return;
        }
        waiting.put(table, new ArrayList<>(1));
        if (toForget.remove(table)) {
            held.remove(table);
        }
        Held base = held.containsKey(table) ? held.get(table) : new Held(TableDelta.blank(table), 0);
        store.fetch(base).whenComplete((read, failure) -> {
            if (failure != null) {
                requireNonNull(waiting.get(table)).addAll(0, batch);
                loop.after(RETRY_PAUSE_MS, () -> sendNext(table));
                return;
            }
            held.put(table, read);
            if (held.size() > Session.HELD_TABLES) {
                held.remove(held.keySet().iterator().next());
            }
            batch.forEach(ask -> ask.cut.complete(read.table));
            sendNext(table);
        });
    }

    private static boolean failIfOverdue(Ask ask) {
        return System.nanoTime() - ask.askedAt > Session.PATIENCE.toNanos()
                && ask.cut.completeExceptionally(ErrorCode.UNAVAILABLE.exception("the store did not answer in time"));
    }
}
