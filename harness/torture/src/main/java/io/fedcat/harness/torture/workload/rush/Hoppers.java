package io.fedcat.harness.torture.workload.rush;

import io.fedcat.harness.torture.wire.CutStream;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps every node busy with cuts. The instant that any node shows a new version, all are asked again, since that is when
 * one is likeliest to be behind.
 */
final class Hoppers {
    /** With the time that a thread takes to wake, about 4,000 cuts a second. */
    private static final Duration PAUSE = Duration.ofNanos(180_000);

    private final AtomicLong newest = new AtomicLong();
    private final List<CutStream> streams;

    Hoppers(Wire wire) {
        streams = wire.nodes().stream()
                .map(node -> wire.cutStream(node, this::hear))
                .toList();
    }

    void join(Crew crew) {
        crew.hire("hoppers", PAUSE, random -> askAll());
    }

    /** Takes a version from a cut or a receipt. */
    void hear(long version) {
        if (version > newest.getAndAccumulate(version, Math::max)) {
            askAll();
        }
    }

    private void askAll() {
        streams.forEach(CutStream::ask);
    }
}
