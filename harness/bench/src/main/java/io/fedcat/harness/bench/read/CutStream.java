package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.schedule.Arrivals;
import io.fedcat.harness.bench.workload.Readers;
import java.util.SplittableRandom;

/**
 * The cuts of some of the clients. A run's clients are dealt into a fixed number of streams, each a Poisson process with
 * its clients' share of the rate. Together they are one Poisson process, however many threads send them.
 */
final class CutStream {
    private static final int MAX_STREAMS = 256;

    private final ReadingRoom room;
    private final int number;
    private final int streams;
    private final int clients;
    private final SplittableRandom random;
    private final Arrivals arrivals;
    private long nextAt;

    CutStream(ReadingRoom room, int number, Offer offer) {
        Readers settings = room.settings();
        this.room = room;
        this.number = number;
        this.streams = countFor(settings);
        this.clients = (settings.clients() - number + streams - 1) / streams;
        this.random = room.draws().of("cuts from " + offer.start(), number);
        double perSecond = offer.cutsPerS() * clients / settings.clients();
        this.arrivals = new Arrivals(random, perSecond, settings.burst(), offer.start(), offer.end());
        this.nextAt = arrivals.next();
    }

    /** Client {@code c} belongs to stream {@code c} modulo this. */
    static int countFor(Readers settings) {
        return Math.min(MAX_STREAMS, settings.clients());
    }

    long nextAt() {
        return nextAt;
    }

    Ask take() {
        Readers settings = room.settings();
        Ask ask = new Ask(
                nextAt,
                number + streams * random.nextInt(clients),
                room.tables().get(room.popularity().pick(random, nextAt)),
                random.nextDouble() < settings.oneShotFraction(),
                random.nextDouble() < settings.coldFraction(),
                random.nextDouble() < settings.hold().fraction());
        nextAt = arrivals.next();
        return ask;
    }
}
