package io.fedcat.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.model.claim.LaneSet;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How much of this process's cores has been in use lately, from 0 to 1. A thread of its own keeps it up to date. */
public final class CpuLoad {
    /** The system counts time in hundredths of a second, so shorter samples would be coarse. */
    private static final long SAMPLE_MS = 200;

    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    private static final Pattern ALLOWED = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");
    private static final Pattern CORE = Pattern.compile("cpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+)");

    public static final CpuLoad OF_THIS_PROCESS = new CpuLoad();

    interface Listener {
        /** @param ownShare how much of those cores this process has used since the last sample */
        void sampled(BitSet allowedCores, double ownShare);
    }

    /** @param idleNanos for each core on average; absent where the system does not say */
    private record Sample(long atNanos, long usedNanos, OptionalLong idleNanos) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();

    private @Nullable Sample last;
    private volatile double utilization;
    private volatile Listener listener = (allowedCores, ownShare) -> {};

    private CpuLoad() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-busyness", true))
                .scheduleWithFixedDelay(this::update, SAMPLE_MS, SAMPLE_MS, MILLISECONDS);
    }

    /** Replaces the listener, which is called on this one's thread. */
    void onSample(Listener next) {
        listener = next;
    }

    /** How busy the cores are, counting other processes: a node on a crowded machine uses little, and has nothing to spare. */
    public double utilization() {
        return utilization;
    }

    private void update() {
        Sample before = last;
        BitSet allowed = allowedCores();
        Sample now = new Sample(System.nanoTime(), system.getProcessCpuTime(), idleNanos(allowed));
        last = now;
        if (before != null) {
            double elapsed = now.atNanos - before.atNanos;
            double used = (now.usedNanos - before.usedNanos) / elapsed / cores;
            utilization = now.idleNanos.isPresent() && before.idleNanos.isPresent()
                    ? Math.max(used, 1 - (now.idleNanos.getAsLong() - before.idleNanos.getAsLong()) / elapsed)
                    : used;
            listener.sampled(allowed, used);
        }
    }

    /** Those of the process's first thread, which is never pinned. None where the system does not say. */
    static BitSet allowedCores() {
        BitSet cores = new BitSet();
        Matcher allowed = ALLOWED.matcher(read("/proc/self/status"));
        if (allowed.find()) {
            // The kernel writes sets of cores the way that we write sets of lanes.
            LaneSet.parse(allowed.group(1)).stream().forEach(cores::set);
        }
        return cores;
    }

    private static OptionalLong idleNanos(BitSet cores) {
        return CORE
                .matcher(read("/proc/stat"))
                .results()
                .filter(core -> cores.get(Integer.parseInt(core.group(1))))
                .mapToLong(core -> Long.parseLong(core.group(2)) + Long.parseLong(core.group(3)))
                .average()
                .stream()
                .mapToLong(ticks -> Math.round(ticks * TICK_NANOS))
                .findAny();
    }

    private static String read(String file) {
        try {
            return Files.readString(Path.of(file));
        } catch (IOException notLinux) {
            return "";
        }
    }
}
