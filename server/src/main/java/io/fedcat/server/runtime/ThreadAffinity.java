package io.fedcat.server.runtime;

import com.sun.jna.LastErrorException;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Helps the threads that a cut passes through to a core. They get short time slices, so that they need not wait out a
 * compiler's. And on a busy node each event loop is pinned to a core of its own, or the scheduler would often have two of
 * them queue for one core while another is idle. A quiet node is not pinned, since a pinned loop cannot get away from
 * whatever else takes its core.
 *
 * <p>Beside loops that never rest, the apply thread would get less than half a core, and commits would stall behind cuts. So
 * while it is kept waiting, the loops leave one core to the other threads.
 */
public final class ThreadAffinity {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadAffinity.class);

    private static final String PEER_LOOP = "fedcat-peers";
    private static final String EVENT_LOOP = "vert.x-eventloo";
    private static final String APPLY_THREAD = "JRaft-FSMCaller";
    /** A follower's cuts wait for these two, which take entries in and apply them. */
    private static final List<String> APPLYING = List.of("fedcat-raft-inb", APPLY_THREAD);

    /** Some threads start only when they are first needed. */
    private static final int SAMPLES_BETWEEN_HINTS = 25;

    private static final Duration PEER_SLICE = Duration.ofNanos(100_000);
    private static final Duration EVENT_SLICE = Duration.ofNanos(400_000);

    private static final double PIN_ABOVE = 0.55;
    private static final double UNPIN_BELOW = 0.4;

    /** The part of its time that the apply thread may wait for a core, unless it keeps up. */
    private static final double STARVED_ABOVE = 0.25;

    /** It keeps up if it has nothing to do for this part of its time. */
    private static final double KEEPS_UP_ABOVE = 0.15;

    private static final long YIELD_NANOS = Duration.ofSeconds(2).toNanos();

    private enum Placement {
        FREE,
        PINNED,
        YIELDING
    }

    private List<LinuxThread> loops = List.of();
    private List<LinuxThread> appliers = List.of();
    private long ranNanos;
    private long waitedNanos;
    private long sampledAtNanos = System.nanoTime();
    private long yieldUntilNanos = System.nanoTime();
    private long samples;
    private Placement placement = Placement.FREE;
    private boolean hintsRefused;

    private ThreadAffinity() {}

    /** Call it once the loops are running. It does nothing in a JVM that was given {@code -Dfedcat.placement=off}. */
    public static void start() {
        if (LinuxThread.isSupported() && !"off".equals(System.getProperty("fedcat.placement"))) {
            CpuLoad.OF_THIS_PROCESS.onSample(new ThreadAffinity()::place);
        }
    }

    private void place(BitSet cores, double ownShare) {
        if (hintsRefused) {
            return;
        }
        try {
            if (samples++ % SAMPLES_BETWEEN_HINTS == 0) {
                shortenSlices();
            }
            pinWhileBusy(cores, ownShare);
        } catch (IOException | LastErrorException | LinkageError e) {
            LOG.info("The scheduler takes no hints here, so cuts may wait a little longer: {}", e.toString());
            hintsRefused = true;
        }
    }

    private void shortenSlices() throws IOException {
        List<LinuxThread> threads = LinuxThread.all();
        loops = threads.stream()
                .filter(thread -> thread.name().startsWith(EVENT_LOOP))
                .toList();
        appliers = threads.stream()
                .filter(thread -> thread.name().equals(APPLY_THREAD))
                .toList();
        for (LinuxThread thread : threads) {
            if (thread.name().startsWith(PEER_LOOP)) {
                thread.useSlice(PEER_SLICE);
            } else if (loops.contains(thread) || APPLYING.contains(thread.name())) {
                thread.useSlice(EVENT_SLICE);
            }
        }
    }

    private void pinWhileBusy(BitSet cores, double ownShare) throws IOException {
        boolean starved = isApplyingStarved();
        // With more cores than loops, it most likely shares them with others who would choose the same ones.
        boolean busy = cores.cardinality() == loops.size()
                && ownShare > (placement == Placement.FREE ? PIN_ABOVE : UNPIN_BELOW);
        Placement next = !busy ? Placement.FREE : starved && loops.size() > 2 ? Placement.YIELDING : Placement.PINNED;
        if (next == placement) {
            return;
        }
        placement = next;
        // Threads that a pinned loop has started are pinned too.
        keepTo(LinuxThread.all(), cores);
        if (next == Placement.PINNED) {
            pin(loops, cores);
        } else if (next == Placement.YIELDING) {
            keepTo(loops, cores.get(0, cores.length() - 1));
        }
    }

    /** Whether it has been, in the last few seconds. */
    private boolean isApplyingStarved() {
        long now = System.nanoTime();
        long waited = appliers.stream().mapToLong(LinuxThread::waitedNanos).sum();
        long ran = appliers.stream().mapToLong(LinuxThread::ranNanos).sum();
        double waiting = (double) (waited - waitedNanos) / (now - sampledAtNanos);
        double running = (double) (ran - ranNanos) / (now - sampledAtNanos);
        if (waiting > STARVED_ABOVE && 1 - waiting - running < KEEPS_UP_ABOVE) {
            yieldUntilNanos = now + YIELD_NANOS;
        }
        ranNanos = ran;
        waitedNanos = waited;
        sampledAtNanos = now;
        return now - yieldUntilNanos < 0;
    }

    private static void pin(List<LinuxThread> loops, BitSet cores) {
        int core = -1;
        for (LinuxThread loop : loops) {
            core = cores.nextSetBit(core + 1);
            BitSet own = new BitSet();
            own.set(core);
            loop.keepTo(own);
        }
    }

    private static void keepTo(List<LinuxThread> threads, BitSet cores) {
        for (LinuxThread thread : threads) {
            try {
                thread.keepTo(cores);
            } catch (LastErrorException e) {
                // It has just ended.
            }
        }
    }
}
