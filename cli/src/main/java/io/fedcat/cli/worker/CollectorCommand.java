package io.fedcat.cli.worker;

import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "collector", description = "Keep freeing, in all of a table's stores, what no pinned cut can need.")
public final class CollectorCommand extends WorkerCommand {
    @Option(names = "--every", paramLabel = "TIME", description = "The pause between rounds. Default: 30s.")
    Duration every = Collector.DEFAULT_EVERY;

    @Override
    List<Worker> workers(WorkerContext context) {
        // A dropped table will do, but not a name that the catalog does not know.
        catalog().retention(table).join();
        return List.of(new Collector(context, every));
    }
}
