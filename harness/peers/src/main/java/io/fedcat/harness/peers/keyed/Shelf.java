package io.fedcat.harness.peers.keyed;

import io.fedcat.model.table.Table;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client's way to write to a store. Each call is tried until its outcome is known, and completes on its thread. */
public interface Shelf {
    /** A claim's key, and the number that it had when the claim was granted. */
    record Fence(String key, long number) {}

    /** Raises a claim's key, which ends the claim before, and returns its new number. */
    CompletableFuture<Long> raise(String key);

    /**
     * Stores a table whose {@code changedAt} counts its writes, if the store has the one before and the fence stands.
     * Only one client writes a table, so it fails only for the fence.
     */
    CompletableFuture<Boolean> write(Table table, @Nullable Fence fence);
}
