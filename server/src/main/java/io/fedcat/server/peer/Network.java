package io.fedcat.server.peer;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** All that a protocol between nodes needs of the world, so that a simulation can choose the order of events. */
public interface Network {
    /** Never blocks. The future fails with a {@link CatalogException}: the peer's own, or {@code unavailable}. */
    CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs);

    /** The one thread on which replies arrive. */
    ScheduledExecutorService loop();
}
