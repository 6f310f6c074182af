package io.fedcat.cli.query;

import io.fedcat.cli.query.Backend.Rows;
import io.fedcat.cli.support.Text;
import io.fedcat.engines.flight.arrow.ParquetOutput;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs queries and prints their results. Only rows go to standard output, so that it can be piped. */
final class QueryRunner {
    /** @param version null for the newest */
    record Settings(Format format, @Nullable Long version) {}

    private final Backend backend;
    private final PrintWriter out;
    private final PrintWriter err;
    private volatile @Nullable Rows running;

    QueryRunner(Backend backend, PrintWriter out, PrintWriter err) {
        this.backend = backend;
        this.out = out;
        this.err = err;
    }

    /** Stops at the first query that fails, or whose result cannot be written. */
    void runAll(String script, Settings settings) {
        for (String query : Script.of(script).queries()) {
            if (out.checkError()) {
                return;
            }
            run(query, settings);
        }
    }

    void writeParquet(String query, @Nullable Long version, Path file) throws IOException {
        long start = System.nanoTime();
        try (Rows result = backend.query(query, version)) {
            summarize(result, ParquetOutput.write(file, result.columns().get(), result.next()), start);
        }
    }

    /** Cancels the query under way, from any thread. */
    void cancel() {
        Rows result = running;
        if (result != null) {
            result.cancel().run();
        }
    }

    List<String> tables() {
        return backend.tables();
    }

    private void run(String query, Settings settings) {
        long start = System.nanoTime();
        try (Rows result = backend.query(query, settings.version())) {
            running = result;
            long rows = settings.format().printAll(result.columns().get(), result.next(), out);
            if (settings.format() == Format.TABLE && !out.checkError()) {
                summarize(result, rows, start);
            }
        } finally {
            running = null;
        }
    }

    private void summarize(Rows result, long rows, long start) {
        err.printf(
                "%s%s in %s%n",
                Text.count(rows, "row"),
                result.version().get().map(version -> " at version " + version).orElse(""),
                Text.duration(Duration.ofNanos(System.nanoTime() - start).toMillis()));
    }
}
