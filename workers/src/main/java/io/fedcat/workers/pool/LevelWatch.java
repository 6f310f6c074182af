package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.FormatLevel;
import java.util.concurrent.CompletableFuture;

/** Learns, without ever waiting for the catalog, whether it has reached a format level. One thread may use it. */
final class LevelWatch {
    private final FedcatClient client;
    private final FormatLevel level;
    private CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(false);

    LevelWatch(FedcatClient client, FormatLevel level) {
        this.client = client;
        this.level = level;
    }

    /** As of the last answer. It asks again until that is yes. */
    boolean isReached() {
        boolean reached = answer.getNow(false);
        if (!reached && answer.isDone()) {
            answer = client.clock()
                    .handle((clock, failure) -> clock != null && clock.level().has(level));
        }
        return reached;
    }
}
