package io.fedcat.cli.worker;

import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.core.NativeLibraries;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "publisher", description = "Keep making a log's new records visible. A second one stands by.")
public final class PublisherCommand extends WorkerCommand {
    @Option(names = "--source", paramLabel = "NAME", description = "Default: the table's only log.")
    @Nullable
    String source;

    @Option(names = "--every", paramLabel = "TIME", description = "The pause between publishes. Default: 100ms.")
    Duration every = Publisher.DEFAULT_EVERY;

    @Override
    void loadLibraries() {
        NativeLibraries.loadForLogs();
    }

    @Override
    List<Worker> workers(WorkerContext context) {
        return List.of(new Publisher(context, source(now(), SourceKind.LOG, source), every));
    }
}
