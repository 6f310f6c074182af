package io.fedcat.harness.queries.live;

import io.fedcat.client.FedcatClient;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;

/** The process with the workers of a {@link LiveTable}, at their default intervals. The publisher is with the {@link Producers}. */
public final class Workers {
    private static final int MOVERS = 2;

    private Workers() {}

    /** The arguments are the catalog's URLs, the age to leave in the log, the lanes of a hand-off, and whether to render. */
    public static void main(String[] arguments) {
        WorkerContext context = context(arguments[0]);
        Route route = Route.of(LiveTable.LOG, LiveTable.FILES)
                .leaving(Duration.parse(arguments[1]))
                .lanesPerHandOff(Integer.parseInt(arguments[2]));
        for (int i = 0; i < MOVERS; i++) {
            new Mover(context.withName("mover-" + i), route).start();
        }
        new Folder(context.withName("folder"), LiveTable.FILES, Folder.DEFAULT_EVERY, Folder.DEFAULT_TARGET_BYTES)
                .start();
        new Collector(context.withName("collector"), Collector.DEFAULT_EVERY).start();
        if (Boolean.parseBoolean(arguments[3])) {
            new Renderer(context.withName("renderer"), Renderer.DEFAULT_EVERY).start();
        }
    }

    static WorkerContext context(String catalogUrl) {
        return WorkerContext.of(FedcatClient.connect(catalogUrl), new Stores(), LiveTable.NAME, "worker")
                .withListener(event -> {
                    if (event.step() == Step.FAILED) {
                        System.out.println(event);
                    }
                });
    }
}
