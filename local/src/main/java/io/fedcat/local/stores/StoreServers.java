package io.fedcat.local.stores;

import static java.util.stream.Collectors.toMap;

import io.fedcat.local.LocalClusterException;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Several servers, started together. Close this even if starting fails. */
public record StoreServers(List<StoreServer> all) implements AutoCloseable {
    public static StoreServers of(StoreServer... servers) {
        return new StoreServers(List.of(servers));
    }

    /** Returns once all serve. */
    public void start() {
        try {
            CompletableFuture.allOf(all.stream()
                            .map(server -> CompletableFuture.runAsync(server::start, task -> new Thread(task).start()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof LocalClusterException cause ? cause : e;
        }
    }

    /** Writes what clients need to reach them into a new file that only this user can read, and returns it. */
    public Path writeSettings(Path dir) {
        try {
            return Files.write(
                    Files.createTempFile(dir, "stores-", ".json"),
                    Json.write(all.stream().collect(toMap(StoreServer::location, StoreServer::settings))));
        } catch (IOException e) {
            throw new LocalClusterException("Could not write the stores' settings in " + dir, e);
        }
    }

    @Override
    public void close() {
        all.forEach(StoreServer::close);
    }
}
