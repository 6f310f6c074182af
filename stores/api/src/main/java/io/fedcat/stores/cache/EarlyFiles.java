package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cache.CacheDirectory.Unsaved;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The cached files of a write, which are encoded while a row store stages it. They are signed and saved only once it has, since only the
 * store makes sure that a lane uses a revision's number once. Closing discards the others, and waits for nothing.
 */
public final class EarlyFiles implements AutoCloseable {
    private final CompletableFuture<Map<List<LaneRange>, CompletableFuture<Unsaved>>> byRanges;
    private final Effort effort;

    EarlyFiles(Effort effort, CompletableFuture<Map<List<LaneRange>, CompletableFuture<Unsaved>>> byRanges) {
        this.effort = effort;
        this.byRanges = byRanges.thenApply(ConcurrentHashMap::new);
    }

    public static EarlyFiles none() {
        return new EarlyFiles(new Effort(), CompletableFuture.completedFuture(Map.of()));
    }

    /** That of the whole write. */
    Effort effort() {
        return effort;
    }

    /** The caller closes it. */
    Optional<Unsaved> take(List<LaneRange> ranges) {
        return Optional.ofNullable(Futures.await(byRanges).remove(ranges)).map(Futures::await);
    }

    @Override
    public void close() {
        var unused = byRanges.thenAccept(files -> files.forEach((ranges, file) -> {
            if (files.remove(ranges, file)) {
                var unusedToo = file.thenAccept(Unsaved::close);
            }
        }));
    }
}
