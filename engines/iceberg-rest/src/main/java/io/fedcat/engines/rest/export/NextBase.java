package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches the stores of a busy table in the background, about once a second, so that no caller waits for a hand-off's manifests, a
 * merge or a check. One thread at a time may call it.
 */
final class NextBase {
    private static final Duration EVERY = Duration.ofSeconds(1);

    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "iceberg-base");
        thread.setDaemon(true);
        return thread;
    });

    private final Stores stores;
    private final ContentsFinder finder;

    /** The newest of a run of cuts between which all rows were {@linkplain RowsKept kept}. Each run has its own. */
    private AtomicReference<Table> newest = new AtomicReference<>();

    private @Nullable CompletableFuture<SnapshotContents> search;

    NextBase(Stores stores, ContentsFinder finder) {
        this.stores = stores;
        this.finder = finder;
    }

    /**
     * Notes the contents that callers get now, and starts a search if their base is due.
     *
     * @param snapshotIsPresent is asked in the background, and waits until the snapshot is durable
     */
    void follow(SnapshotContents current, BooleanSupplier snapshotIsPresent) {
        newest.set(current.table());
        if (search == null && current.base().age().compareTo(EVERY) >= 0) {
            start(() -> {
                if (!snapshotIsPresent.getAsBoolean()) {
                    throw new MissingDataException("expected the files of the last snapshot; found them deleted");
                }
                return finder.find(current.table(), current.written(), true);
            });
        }
    }

    /** Whether the search has met something that a caller's own search must repair or report. */
    boolean hasFailed() {
        return search != null && search.isCompletedExceptionally();
    }

    /**
     * The contents on a newer base, once there are any. If a row store has changed since they were made, they first catch up in the
     * background, unless they are needed urgently.
     */
    Optional<SnapshotContents> take(SnapshotContents current, boolean urgently) {
        if (search == null || !search.isDone() || hasFailed()) {
            return Optional.empty();
        }
        SnapshotContents found = search.join();
        if (!urgently && !haveSameRowStores(found.table(), current.table())) {
            start(() -> found);
            return Optional.empty();
        }
        search = null;
        return Optional.of(found);
    }

    /** Ends the run of cuts. */
    void abandon() {
        search = null;
        newest = new AtomicReference<>();
    }

    private void start(Supplier<SnapshotContents> find) {
        AtomicReference<Table> run = newest;
        search = CompletableFuture.supplyAsync(
                () -> {
                    SnapshotContents found = find.get();
                    return found.extendedTo(
                            Objects.requireNonNull(run.get()),
                            stores,
                            found.base().store().io());
                },
                THREADS);
    }

    private static boolean haveSameRowStores(Table one, Table other) {
        return one.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .allMatch(source -> source.lanes()
                        .revision()
                        .equals(other.source(source.name()).lanes().revision()));
    }
}
