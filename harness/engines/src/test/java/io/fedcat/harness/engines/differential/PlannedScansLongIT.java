package io.fedcat.harness.engines.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The {@link DifferentialLongIT} for stock Spark, whose scans the front plans. It takes the same options. */
class PlannedScansLongIT {
    private static final Setup SETUP = Setup.PLANNED_BY_THE_FRONT;

    @Test
    @Timeout(value = 3, unit = TimeUnit.HOURS)
    void stockSparkGivesTheModelsAnswersAfterEveryStep() throws Exception {
        Queue<String> differences = new ConcurrentLinkedQueue<>();
        AtomicInteger steps = new AtomicInteger();
        ScheduledExecutorService others = Executors.newSingleThreadScheduledExecutor();
        try (Deployment deployment = new Deployment()) {
            deployment.startForPlannedScans();
            HttpClient http = HttpClient.newHttpClient();
            HttpRequest load = HttpRequest.newBuilder(URI.create(deployment.frontUrl() + "/v1/namespaces/"
                            + SETUP.table().replace(".", "/tables/")))
                    .headers("fedcat-planning", "front", "X-Client-Version", "Apache Iceberg 1.12.0")
                    .build();
            // Other callers keep the table busy in two steps of three, so that the front extends its last cut's files.
            var unused = others.scheduleWithFixedDelay(
                    () -> {
                        if (steps.get() % 3 != 0) {
                            var ignored = http.sendAsync(load, HttpResponse.BodyHandlers.discarding());
                        }
                    },
                    0,
                    50,
                    TimeUnit.MILLISECONDS);
            try (Scenario scenario = new Scenario(
                    deployment, SETUP, DifferentialLongIT.OPTIONS, steps::incrementAndGet, differences::add)) {
                for (int round = 0; round < DifferentialLongIT.OPTIONS.rounds(); round++) {
                    scenario.run();
                }
            }
        } finally {
            others.shutdownNow();
        }
        assertThat(differences).isEmpty();
    }
}
