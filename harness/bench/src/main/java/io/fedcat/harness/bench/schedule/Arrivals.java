package io.fedcat.harness.bench.schedule;

import io.fedcat.harness.bench.workload.Readers;
import java.util.SplittableRandom;

/** The times of a Poisson process, whose rate may change during bursts. */
public final class Arrivals {
    private final SplittableRandom random;
    private final double perNano;
    private final double burstPerNano;
    private final long burstEvery;
    private final long burstLength;
    private final long end;
    private long time;

    public Arrivals(SplittableRandom random, double perSecond, Readers.Burst burst, long start, long end) {
        this.random = random;
        this.perNano = perSecond / Timeline.SECOND;
        this.burstPerNano = perNano * burst.factor();
        this.burstEvery = Timeline.seconds(burst.everyS());
        this.burstLength = Timeline.millis(burst.forMs());
        this.end = end;
        this.time = start;
    }

    /** The next arrival, or {@link Timeline#NEVER} if there is none before the end. */
    public long next() {
        // The gap is drawn in expected arrivals, and used up stretch by stretch at each stretch's rate.
        double gap = random.nextExponential();
        while (time < end && perNano > 0) {
            long phase = burstEvery == 0 ? 0 : Math.floorMod(time, burstEvery);
            boolean inBurst = burstEvery > 0 && phase < burstLength;
            long stretch = burstEvery == 0 ? end - time : (inBurst ? burstLength : burstEvery) - phase;
            double rate = inBurst ? burstPerNano : perNano;
            if (gap < rate * stretch) {
                time += Math.round(gap / rate);
                return time < end ? time : Timeline.NEVER;
            }
            gap -= rate * stretch;
            time += stretch;
        }
        return Timeline.NEVER;
    }
}
