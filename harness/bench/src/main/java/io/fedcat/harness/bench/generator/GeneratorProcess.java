package io.fedcat.harness.bench.generator;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.local.Jvm;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Launches a generator in a JVM of its own, with a collector whose pauses are too short to show in the figures. */
public final class GeneratorProcess {
    private static final long GIB = 1L << 30;

    private GeneratorProcess() {}

    /**
     * @param prefix words that keep it to its cores
     * @param heapBytes the heap that it should need, which is touched before the run. It may grow to {@code mostBytes}.
     */
    public static Process launch(
            List<String> prefix,
            int cores,
            long heapBytes,
            long mostBytes,
            InetSocketAddress coordinator,
            Map<String, String> environment)
            throws IOException {
        List<String> command = new ArrayList<>(prefix);
        command.addAll(Jvm.command(
                List.of(
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:+PerfDisableSharedMem",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Dsun.misc.unsafe.memory.access=allow",
                        "-XX:+UseZGC",
                        "-Xms" + Math.min(heapBytes, mostBytes),
                        "-Xmx" + mostBytes,
                        "-XX:SoftMaxHeapSize=" + Math.min(heapBytes, mostBytes),
                        "-XX:+AlwaysPreTouch",
                        "-XX:ActiveProcessorCount=" + cores,
                        // It warns that the limit on mappings might be too low for a full heap, which it never is here.
                        "-Xlog:gc=error"),
                GeneratorMain.class,
                coordinator.getHostString(),
                Integer.toString(coordinator.getPort()),
                Integer.toString(cores)));
        ProcessBuilder generator = new ProcessBuilder(command).inheritIO();
        generator.environment().putAll(environment);
        return generator.start();
    }

    /** What generators may take of this machine's memory, together. */
    public static long mostBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 5 * 3;
    }

    /** A guess at what a workload's generators need together: twice what lives, and some seconds of garbage. */
    public static long heapFor(Workload workload) {
        double weights = workload.tables().stream().mapToDouble(Group::weight).sum();
        double held = 0;
        double records = 0;
        for (Group group : workload.tables()) {
            double tableBytes = 2500 + 70.0 * group.columns() + 16.0 * group.partitions();
            held += tableBytes * Math.min(group.count(), Session.HELD_TABLES * group.weight() / weights + 1);
            records += 2 * tableBytes * group.count();
        }
        double live = records + workload.readers().clients() * (held + 30_000);
        return GIB / 2
                + (long) (2 * live
                        + Math.min(8 * GIB, 100_000 * workload.readers().cutsPerS()));
    }
}
