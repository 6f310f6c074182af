package io.fedcat.harness.engines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Talks to a process that runs {@code SqlLines}. Several threads may run queries at once. */
final class SparkJob {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Answer(
            @Nullable List<List<@Nullable String>> rows,
            @Nullable String error) {}

    private final PrintWriter queries;
    private final BufferedReader answers;
    private final Path log;
    private CompletableFuture<?> lastAnswerRead = CompletableFuture.completedFuture(null);

    SparkJob(Process process, Path log) {
        this.queries = new PrintWriter(process.outputWriter(UTF_8), true);
        this.answers = process.inputReader(UTF_8);
        this.log = log;
    }

    List<List<@Nullable String>> run(String sql) {
        CompletableFuture<?> read = new CompletableFuture<>();
        CompletableFuture<?> earlierAnswersRead;
        synchronized (this) {
            queries.println(sql.replace('\n', ' '));
            earlierAnswersRead = lastAnswerRead;
            lastAnswerRead = read;
        }
        try {
            earlierAnswersRead.join();
            String line = answers.readLine();
            if (line == null) {
                throw new IllegalStateException("Spark has ended:\n" + Files.readString(log));
            }
            Answer answer = JSON.readValue(line, Answer.class);
            if (answer.rows() == null) {
                throw new IllegalStateException(answer.error());
            }
            return answer.rows();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            read.complete(null);
        }
    }
}
