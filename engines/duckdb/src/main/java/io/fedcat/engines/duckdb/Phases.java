package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where one query's time went. A slow query's is logged, without its text, which may hold anybody's data. */
final class Phases {
    private static final Logger LOG = LoggerFactory.getLogger(Phases.class);
    private static final long SLOW_MS = Long.getLong("fedcat.sql.slow.ms", 5000);

    private final long beganAt = System.nanoTime();
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private long lastAt = beganAt;

    /** All the time since the last phase was spent on this one. */
    void end(String phase) {
        long now = System.nanoTime();
        nanos.merge(phase, now - lastAt, Long::sum);
        lastAt = now;
    }

    void logIfSlow(Supplier<String> subject) {
        if (millis(lastAt - beganAt) >= SLOW_MS) {
            LOG.info(
                    "A query of {} took {} ms: {}",
                    subject.get(),
                    millis(lastAt - beganAt),
                    nanos.entrySet().stream()
                            .map(phase -> phase.getKey() + " " + millis(phase.getValue()))
                            .collect(joining(", ")));
        }
    }

    private static double millis(long nanos) {
        return Math.round(nanos / 1e5) / 10.0;
    }
}
