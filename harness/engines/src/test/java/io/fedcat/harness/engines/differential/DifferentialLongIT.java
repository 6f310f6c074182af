package io.fedcat.harness.engines.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Generated queries of generated rows give the model's answers in every engine, before and after everything that can happen to
 * a table, in hostile settings. {@code README.md} says how to run it with other seeds, and for longer.
 */
class DifferentialLongIT {
    static final Scenario.Options OPTIONS = new Scenario.Options(
            Long.getLong("differential.seed", 1),
            Integer.getInteger("differential.rounds", 1),
            Integer.getInteger("differential.queries", 8));

    private static final Path REPORT = Path.of("target/differential-report.txt");
    private static final int MAX_DIFFERENCES_SHOWN = 10;

    private final Queue<String> differences = new ConcurrentLinkedQueue<>();

    @Test
    @Timeout(
            value = 3,
            unit = TimeUnit.HOURS) // Every wait has a shorter limit of its own. This one allows for long runs.
    void everyEngineGivesTheModelsAnswersAfterEveryStep() throws Exception {
        Files.deleteIfExists(REPORT);
        try (Deployment deployment = new Deployment()) {
            deployment.start();
            List<Setup> setups = Stream.of(Setup.values())
                    .filter(setup -> setup != Setup.PLANNED_BY_THE_FRONT)
                    .filter(setup -> setup != Setup.BEHIND_THE_FRONT
                            || deployment.throughFront().isPresent()
                            || PythonReaders.areAvailable())
                    .toList();
            List<Setup> onKafka = setups.stream().filter(Setup::usesServers).toList();
            onKafka.forEach(
                    setup -> deployment.kafka().topics().create(setup.table(), TestedTable.LANES, setup.topicConfig()));

            try (BrokerFailures failures = new BrokerFailures(
                    deployment.kafka(), onKafka.stream().map(Setup::table).toList())) {
                setups.stream()
                        .map(setup -> CompletableFuture.runAsync(
                                () -> run(deployment, setup, failures), task -> new Thread(task, setup.name()).start()))
                        .toList()
                        .forEach(CompletableFuture::join);

                assertThat(differences.stream().limit(MAX_DIFFERENCES_SHOWN))
                        .as(
                                "the first of %d differences, all of which are in %s",
                                differences.size(), REPORT.toAbsolutePath())
                        .isEmpty();
                assertThat(failures.kills()).as("brokers killed").isPositive();
            }
        }
    }

    /** Writes the difference down at once, so that a long run can be watched. */
    private synchronized void report(String difference) {
        differences.add(difference);
        try {
            Files.write(
                    REPORT, (difference + "\n").getBytes(UTF_8), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void run(Deployment deployment, Setup setup, BrokerFailures failures) {
        Runnable onStep = setup.usesServers() ? failures::stepStarted : () -> {};
        try (Scenario scenario = new Scenario(deployment, setup, OPTIONS, onStep, this::report)) {
            for (int round = 0; round < OPTIONS.rounds(); round++) {
                scenario.run();
            }
        } catch (RuntimeException | AssertionError failure) {
            report("Seed %d, %s could not go on: %s"
                    .formatted(OPTIONS.seed(), setup, Throwables.getStackTrace(failure)));
        }
    }
}
