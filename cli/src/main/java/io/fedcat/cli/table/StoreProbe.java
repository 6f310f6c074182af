package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Checks that the stores of new sources can be used from here, so that a mistake shows at once and not in a worker's log. */
final class StoreProbe {
    /** The stores' own clients retry for a minute. This leaves time to start and to report within ten seconds. */
    private static final Duration TIMEOUT = Duration.ofSeconds(6);

    // It lets the command run where the stores cannot be reached; the time that it saves was not measured. It is off
    // because a wrong location or an unsafe store then shows only later, in a worker or a query. Turn it on only on a
    // machine that cannot reach the stores. See journal/decisions/checking-a-log.md.
    @Option(
            names = "--no-check",
            description = "Do not try the stores first, as when they cannot be reached from here.")
    boolean skipped;

    /** Tries all the stores at once, and ends the command with every failure. An attached table is only read, and is not tried. */
    void require(List<SourceSpec> sources) {
        // Logging that starts on several threads at once prints a warning about itself.
        LoggerFactory.getILoggerFactory();
        List<CompletableFuture<Optional<String>>> probes = sources.stream()
                .filter(source -> !skipped && source.snapshot() == null)
                .map(StoreProbe::probe)
                .toList();
        List<String> failures =
                probes.stream().flatMap(probe -> probe.join().stream()).toList();
        if (!failures.isEmpty()) {
            throw ExitCode.FAILED.failure(String.join("\n", failures)
                    + "\nNothing has changed. Correct the location or FEDCAT_STORES_FILE, or add --no-check");
        }
    }

    /** The source with the identity or marker by which its first writer will recognize the store. This may write to the store. */
    SourceSpec marked(SourceSpec source) {
        return skipped || source.snapshot() != null || source.identity() != null
                ? source
                : Stores.mark(source.kind(), source.location())
                        .map(source::identifiedAs)
                        .orElse(source);
    }

    private static CompletableFuture<Optional<String>> probe(SourceSpec source) {
        return CompletableFuture.runAsync(() -> Stores.probe(source.kind(), source.location()), StoreProbe::startDaemon)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((done, failure) -> Optional.ofNullable(failure)
                        .map(why -> "the source '%s' at %s cannot be used: %s"
                                .formatted(source.name(), source.location(), explain(source, why))));
    }

    private static String explain(SourceSpec source, Throwable failure) {
        if (failure instanceof TimeoutException) {
            return "it did not answer within " + TIMEOUT.toSeconds() + " s. Check the host and the port";
        }
        String message = String.valueOf(
                Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
        return source.location().startsWith("jdbc:") ? message + ", and leave out 'jdbc:'" : message;
    }

    private static void startDaemon(Runnable task) {
        Thread thread = new Thread(task, "fedcat-probe");
        thread.setDaemon(true);
        thread.start();
    }
}
