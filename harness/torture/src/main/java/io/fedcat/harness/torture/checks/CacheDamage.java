package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Event.CacheHarmed;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.harness.torture.history.Route;
import java.time.Duration;
import java.util.List;

/** Decides whether harm that the run did to the cache's files excuses the failure of a scan. Nothing excuses a wrong row. */
final class CacheDamage {
    /** The time that docs/iceberg-rest.md gives a front to stop listing a file that is gone. */
    private static final long FRONT_NOTICES_MICROS = Duration.ofSeconds(25).toNanos() / 1000;

    /** A request may share an export that began before it. */
    private static final long EXPORT_MICROS = Duration.ofSeconds(5).toNanos() / 1000;

    private final List<CacheHarmed> harms;

    CacheDamage(Recording recording) {
        this.harms = recording.all(CacheHarmed.class).toList();
    }

    boolean excuses(Scan scan) {
        Route route = scan.route();
        String failure = scan.failure();
        if (route == null || failure == null) {
            return false;
        }
        // A scan through the cache must read around all harm that was done before it began.
        long since = route.began() - (route.kind() == Route.Kind.CACHE ? 0 : FRONT_NOTICES_MICROS);
        return harms.stream()
                .filter(harm -> harm.to() >= since && harm.from() <= scan.finished())
                .anyMatch(harm -> route.kind() == Route.Kind.FRONT_ERROR
                        // A front's error does not name the file that was deleted while it was being written.
                        ? harm.deleted()
                                && harm.to() >= route.began() - EXPORT_MICROS
                                && failure.contains("could not write")
                        : harm.files().stream().anyMatch(failure::contains));
    }
}
