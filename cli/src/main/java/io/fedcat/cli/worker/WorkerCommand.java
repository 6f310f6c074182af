package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.core.NativeLibraries;
import io.fedcat.workers.Running;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs workers until the process is stopped. */
abstract class WorkerCommand extends StoreCommand {
    /** A worker may be killed at any line. Letting it finish only spares its successor the wait for its claim. */
    private static final long GRACE_SECONDS = 5;

    /** An event as {@code --json} prints it. */
    record Line(
            String step,
            String worker,
            String source,
            LaneSet lanes,
            long token,
            long count,
            @Omittable @Nullable ErrorCode code,
            String detail) {}

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Who this is, in claims and history. Default: the command and its process id.")
    @Nullable
    String name;

    @Option(names = "--once", description = "Do all the work that waits now, and end.")
    boolean once;

    @Mixin
    LocationsOption locations = new LocationsOption();

    abstract List<Worker> workers(WorkerContext context);

    void loadLibraries() {
        NativeLibraries.loadAll();
    }

    @Override
    final StoreSettings storeSettings() {
        return locations.storeSettings(clientOptions());
    }

    @Override
    final void run(WorkerContext plain) {
        UnfinishedWork unfinished = new UnfinishedWork();
        WorkerContext context = plain.withName(Objects.requireNonNullElseGet(name, this::defaultName))
                .withListener(plain.listener().andThen(this::printLine).andThen(unfinished::observe));
        List<Worker> workers = workers(context);
        if (!once) {
            loadLibraries();
            runUntilStopped(workers);
            return;
        }
        workers.parallelStream().forEach(WorkerCommand::finish);
        if (unfinished.exists()) {
            throw ExitCode.FAILED.failure("some of the work could not be done; see the messages above");
        }
    }

    private static void finish(Worker worker) {
        try (worker) {
            worker.finish();
        }
    }

    private static void runUntilStopped(List<Worker> workers) {
        List<Running> running = workers.stream().map(Worker::start).toList();
        CompletableFuture<?>[] ends = running.stream().map(Running::ended).toArray(CompletableFuture<?>[]::new);
        CompletableFuture<Void> allEnded = CompletableFuture.allOf(ends);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            running.forEach(Running::stop);
            allEnded.orTimeout(GRACE_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(failure -> null)
                    .join();
        }));
        // One that has died of an Error ends the process, so that its supervisor hears of it.
        CompletableFuture.anyOf(ends).join();
        allEnded.join();
    }

    private String defaultName() {
        return getClass().getAnnotation(Command.class).name() + "-"
                + ProcessHandle.current().pid();
    }

    private void printLine(Event event) {
        if (json()) {
            Line line = new Line(
                    event.step().name().toLowerCase(Locale.ROOT),
                    event.worker(),
                    event.source(),
                    event.lanes(),
                    event.token(),
                    event.count(),
                    event.code().orElse(null),
                    event.detail());
            out().println(Text.json(line));
        }
    }
}
