package io.fedcat.harness.peers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.check.Replay;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Turns one client's commits and claims into a shelf's writes. A table's commits go one at a time, each on the last. */
final class KeyedWriter {
    private final Shelf shelf;
    private final Map<TableName, KeyedTable> tables = new HashMap<>();
    private long lastToken;

    KeyedWriter(Shelf shelf) {
        this.shelf = shelf;
    }

    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request) {
        CompletableFuture<? extends Outcome<?>> outcome = request instanceof AcquireClaim claim
                ? acquire(claim)
                : commit(((Commit) request).changes().get(0));
        return (CompletableFuture<Outcome<R>>) outcome;
    }

    private CompletableFuture<Outcome<Receipt.Granted>> acquire(AcquireClaim asked) {
        int firstLane = asked.lanes().stream().findFirst().orElse(0);
        String key = asked.table() + "-" + asked.source() + "-" + asked.kind() + "-" + firstLane;
        return shelf.raise(key).thenApply(number -> {
            Claim claim = new Claim(
                    ++lastToken,
                    asked.table(),
                    asked.source(),
                    asked.kind(),
                    asked.lanes(),
                    asked.holder(),
                    asked.ttlMs(),
                    0,
                    null);
            requireNonNull(tables.get(asked.table())).granted(claim, new Shelf.Fence(key, number));
            return new Outcome.Saved<>(new Receipt.Granted(claim));
        });
    }

    private CompletableFuture<Outcome<Receipt.Committed>> commit(Change change) {
        if (change instanceof CreateTable definition) {
            Replay replay = new Replay(definition, 1, 1);
            tables.put(change.table(), new KeyedTable(shelf, replay));
            return shelf.write(replay.table(), null).thenApply(unused -> new Outcome.Saved<>(new Receipt.Committed(1)));
        }
        return requireNonNull(tables.get(change.table())).commit(change);
    }
}
