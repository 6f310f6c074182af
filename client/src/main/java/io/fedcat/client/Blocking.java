package io.fedcat.client;

import io.fedcat.model.error.CatalogException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** For callers that have a thread to wait with. */
public final class Blocking {
    private Blocking() {}

    /** Waits for a call of the client. Unlike {@code join}, it throws a {@link CatalogException} as it is. */
    public static <T> T await(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof CatalogException cause ? cause : e;
        }
    }
}
