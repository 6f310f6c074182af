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
    /** 4,000 cuts a second. */
    private static final Duration EVERY = Duration.ofNanos(250_000);

    /** How many turns are made up for when the thread wakes late. */
    private static final int MAX_OWED = 40;

    private final AtomicLong newest = new AtomicLong();
    private final List<CutStream> streams;

    Hoppers(Wire wire) {
        streams = wire.nodes().stream()
                .map(node -> wire.cutStream(node, this::hear))
                .toList();
    }

    void join(Crew crew) {
        AtomicLong lastTurn = new AtomicLong();
        crew.hire("hoppers", EVERY.dividedBy(2), random -> {
            long turn = System.nanoTime() / EVERY.toNanos();
            for (long owed = Math.min(turn - lastTurn.getAndSet(turn), MAX_OWED); owed > 0; owed--) {
                askAll();
            }
        });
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
