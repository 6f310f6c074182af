package io.fedcat.cli.worker;

import io.fedcat.model.Limits;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "mover", description = "Keep handing rows off from one source to another. Any number share the work.")
public final class MoverCommand extends WorkerCommand {
    @Option(names = "--from", required = true, paramLabel = "SOURCE", description = "A log or a row store.")
    String from;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "SOURCE",
            description = "A file store or, from a log, a row store.")
    String to;

    @Option(
            names = "--leave",
            paramLabel = "TIME",
            description = "Rows younger than this stay. Default: 2m in a log, 1d in a row store.")
    @Nullable
    Duration leave;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description = "How often each lane is handed off. Default: 30s, or at once under --once.")
    @Nullable
    Duration every;

    @Option(
            names = "--lanes-per-hand-off",
            paramLabel = "N",
            description = "How many lanes share a claim, a file and a commit. Default: a sixteenth of them.")
    int lanesPerHandOff;

    @Option(names = "--threads", paramLabel = "N", description = "How many hand-offs at a time. Default: 1.")
    int threads = 1;

    @Override
    List<Worker> workers(WorkerContext context) {
        Table now = now();
        Duration usualAge = now.source(from).kind() == SourceKind.LOG ? Duration.ofMinutes(2) : Duration.ofDays(1);
        Route route = Route.of(from, to)
                .leaving(Objects.requireNonNullElse(leave, usualAge))
                .every(Objects.requireNonNullElse(every, once ? Duration.ZERO : Route.DEFAULT_EVERY))
                .lanesPerHandOff(lanesPerHandOff);
        route.requireIn(now);
        Limits.between("--threads", threads, 1, Limits.LANES_PER_SOURCE);
        // Were time to go on, a steady producer would keep --once from ever ending.
        InstantSource clock = once ? InstantSource.fixed(Instant.now()) : InstantSource.system();
        return IntStream.rangeClosed(1, threads)
                .mapToObj(thread -> threads == 1 ? context : context.withName(context.name() + "." + thread))
                .<Worker>map(own -> new Mover(own, route, clock))
                .toList();
    }
}
