package io.fedcat.client.transport;

import io.fedcat.model.table.CatalogTag;
import java.util.concurrent.CompletableFuture;

/** A catalog in this JVM, for tests. It takes and gives the bytes that a node would. See {@link InProcessTransport#listen}. */
public interface InProcessNode {
    CatalogTag tag();

    /** What runs a new client's tasks. */
    Tasks newTasks();

    CompletableFuture<Reply> cut(byte[] wanted);

    CompletableFuture<Reply> submit(byte[] submission);

    CompletableFuture<Reply> http(String method, String uri, byte[] body);
}
