package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.workload.RealStores;
import io.fedcat.local.stores.StoreServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Crashes of the stores' servers. The catalog must not notice, and a scan may only take longer. */
record StoreFaults(RealStores stores) {
    private static final int LONGEST_DOWN_MS = 3000;

    List<Fault> all() {
        return List.of(restart("restart-broker", stores.broker()), restart("restart-database", stores.database()));
    }

    /** It comes back by itself, since another fault of the episode may have to wait for it. */
    private static Fault restart(String kind, StoreServer server) {
        return new Fault(kind, Fault.Reach.MINORITY, episode -> {
            int downMs = episode.random().nextInt(LONGEST_DOWN_MS);
            server.kill();
            CompletableFuture<Void> back = CompletableFuture.runAsync(
                    server::start,
                    CompletableFuture.delayedExecutor(downMs, TimeUnit.MILLISECONDS, task -> new Thread(task).start()));
            episode.onHealing(back::join);
            return Episode.Blow.of("SIGKILL, and a start after " + downMs + " ms");
        });
    }
}
