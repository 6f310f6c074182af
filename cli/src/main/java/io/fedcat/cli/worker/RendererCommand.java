package io.fedcat.cli.worker;

import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "renderer",
        description = "Keep the rows of the log and the row store as Parquet, for all queries to share.")
public final class RendererCommand extends WorkerCommand {
    @Option(names = "--every", paramLabel = "TIME", description = "The pause between rounds. Default: 1s.")
    Duration every = Renderer.DEFAULT_EVERY;

    @Override
    List<Worker> workers(WorkerContext context) {
        return List.of(new Renderer(context, every));
    }
}
