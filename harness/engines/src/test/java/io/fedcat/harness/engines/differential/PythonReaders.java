package io.fedcat.harness.engines.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.harness.engines.HostSettings;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A process in which PyIceberg and Polars read through the front. They take columns and a condition, and no SQL. */
final class PythonReaders implements AutoCloseable {
    private static final Optional<String> PYTHON =
            Optional.ofNullable(System.getenv("READERS_PYTHON")).filter(path -> !path.isEmpty());
    private static final JsonMapper JSON = new JsonMapper();

    private final Process process;
    private final PrintWriter scans;
    private final BufferedReader answers;

    PythonReaders(LocalCluster catalog, Map<String, String> settings, HostSettings host, Path log) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        PYTHON.orElseThrow(),
                        "-B",
                        "../python-readers/scan_lines.py",
                        JSON.writeValueAsString(settings))
                .redirectError(log.toFile());
        builder.environment()
                .putAll(Map.of("POLARS_MAX_THREADS", "2", "OMP_NUM_THREADS", "2", "AWS_EC2_METADATA_DISABLED", "true"));
        process = host.applyTo(builder).start();
        catalog.own(process.toHandle());
        scans = new PrintWriter(process.outputWriter(UTF_8), true);
        answers = process.inputReader(UTF_8);
    }

    static boolean areAvailable() {
        return PYTHON.isPresent();
    }

    /** A nested column comes back as its {@link NestedParts}. */
    List<List<@Nullable String>> scan(Dialect reader, String table, Query.Select scan) {
        try {
            scans.println(JSON.writeValueAsString(Map.of(
                    "reader",
                    reader,
                    "table",
                    table,
                    "columns",
                    scan.columns(),
                    "where",
                    scan.where().tree())));
            String answer = requireNonNull(answers.readLine(), "the Python process has ended");
            if (!answer.startsWith("[")) {
                throw new IllegalStateException(answer);
            }
            return JSON.readValue(answer, new TypeReference<List<List<@Nullable String>>>() {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        Exits.kill(process);
    }
}
