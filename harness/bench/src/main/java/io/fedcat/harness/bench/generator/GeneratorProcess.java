package io.fedcat.harness.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Launches a generator in a JVM of its own, with a collector whose pauses are too short to show in the figures. */
public final class GeneratorProcess {
    private static final long GIB = 1L << 30;

    private static final int SECONDS_OF_GARBAGE = 10;
    private static final long GARBAGE_PER_COMMIT = 10_000;
    private static final long MOST_WITH_SHORT_REFERENCES = 31 * GIB;

    /**
     * Left to itself, Shenandoah runs its first five cycles back to back, starts the later ones as late as it dares, and
     * then holds up whoever allocates by up to 10 ms. Newer JDKs no longer have that last habit, or its option.
     */
    private static final List<String> SHENANDOAH = List.of(
            "-XX:+UseShenandoahGC",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:+IgnoreUnrecognizedVMOptions",
            "-XX:ShenandoahGCHeuristics=static",
            "-XX:ShenandoahMinFreeThreshold=40",
            "-XX:-ShenandoahPacing");

    private GeneratorProcess() {}

    /**
     * @param heapBytes its heap, which is touched before the run. It never grows, since clients would wait for the pages.
     */
    public static Process launch(
            Seats seats, long heapBytes, InetSocketAddress coordinator, Map<String, String> environment)
            throws IOException {
        List<String> command = new ArrayList<>(seats.pinned() ? Affinity.prefix(seats.others()) : List.of());
        List<String> options = new ArrayList<>(List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "-Dsun.misc.unsafe.memory.access=allow",
                "-Xms" + heapBytes,
                "-Xmx" + heapBytes,
                "-XX:+AlwaysPreTouch",
                // All of the compiler's threads must be there at the start, to be given their cores.
                "-XX:-UseDynamicNumberOfCompilerThreads",
                // As on a node. With less inlining the compiler finishes much sooner.
                "-XX:FreqInlineSize=100",
                "-XX:MaxInlineLevel=9",
                "-XX:InlineSmallCode=1000",
                "-XX:ActiveProcessorCount=" + (seats.readers().size() + seats.otherThreads()),
                // It warns that the limit on mappings might be too low for a full heap, which it never is here.
                "-Xlog:gc=error"));
        options.addAll(Jvm.hugePages());
        options.addAll(collector());
        options.add("-XX:ConcGCThreads=" + seats.otherThreads());
        options.addAll(ownOptions());
        command.addAll(Jvm.command(
                options,
                GeneratorMain.class,
                coordinator.getHostString(),
                Integer.toString(coordinator.getPort()),
                new String(Json.write(seats), UTF_8)));
        ProcessBuilder generator = new ProcessBuilder(command).inheritIO();
        generator.environment().putAll(environment);
        return generator.start();
    }

    /** Such as a profiler's agent. */
    private static List<String> ownOptions() {
        String options = System.getenv().getOrDefault("FEDCAT_GENERATOR_JAVA_OPTS", "");
        return options.isBlank() ? List.of() : List.of(options.strip().split("\\s+"));
    }

    /** Shenandoah keeps references short and can use huge pages, which ZGC seldom may. Not every JDK has it. */
    private static List<String> collector() throws IOException {
        List<String> asked = new ArrayList<>(SHENANDOAH);
        asked.add("-version");
        Process trial = new ProcessBuilder(Jvm.command(asked, GeneratorMain.class))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        return Exits.await(trial) == 0 ? SHENANDOAH : List.of("-XX:+UseZGC");
    }

    /** What generators may take of this machine's memory, together. */
    public static long mostBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 5 * 3;
    }

    /** A guess at what a workload's generators need together: three times what lives, and some seconds of garbage. */
    public static long heapFor(Workload workload) {
        Readers readers = workload.readers();
        double weights = workload.tables().stream().mapToDouble(Group::weight).sum();
        double seconds = workload.warmupS() + workload.durationS();
        double live = 30_000.0 * readers.clients();
        double garbagePerCut = 4000 + 100_000 * readers.oneShotFraction();
        for (Group group : workload.tables()) {
            double share = group.weight() / weights;
            double boundsBytes = 16.0 * group.partitions();
            double added = workload.schemaChanges().perS() * share * seconds / group.count();
            double layoutBytes = 1000 + 70.0 * (group.columns() + added) + markBytes(workload, group, added / seconds);
            double held = Math.min(group.count(), Math.ceil(Session.HELD_TABLES * share));
            live += (boundsBytes + layoutBytes)
                    * (readers.clients() * held + (group.idle() ? 0.3 : 3.0) * group.count());
            double holdsPerS =
                    Math.min(readers.cutsPerS() * share * readers.hold().fraction(), 30.0 * group.count());
            live += (boundsBytes + 2000)
                    * holdsPerS
                    * Math.min(seconds, readers.hold().forS());
            double cold = held < group.count() ? 1 : Math.min(1, readers.coldFraction() + readers.oneShotFraction());
            garbagePerCut += 4 * share * (boundsBytes + cold * layoutBytes);
        }
        double burstS = Math.min(SECONDS_OF_GARBAGE, readers.burst().forMs() / 1000.0);
        double usualSeconds =
                SECONDS_OF_GARBAGE + burstS * Math.max(0, readers.burst().factor() - 1);
        double garbage = usualSeconds * garbagePerCut * readers.cutsPerS();
        long forReaders = GIB + (long) (3 * live + Math.min(48 * GIB, garbage));
        double commitsPerS =
                workload.tables().stream().mapToDouble(Group::commitsPerS).sum();
        long withWriters = forReaders + (long) (SECONDS_OF_GARBAGE * GARBAGE_PER_COMMIT * commitsPerS);
        return Math.max(forReaders, Math.min(MOST_WITH_SHORT_REFERENCES, withWriters));
    }

    /** A log has a mark for each publish that an add followed, until its movers have been round. */
    private static double markBytes(Workload workload, Group group, double addsPerS) {
        if (workload.schemaChanges().uniqueFields() || group.publishers().everyMs() == 0) {
            return 0;
        }
        double seconds = workload.warmupS() + workload.durationS();
        double keptS = group.movers().perTable() == 0
                ? seconds
                : Math.min(seconds, group.movers().everyS());
        return Math.min(addsPerS, 1000 / group.publishers().everyMs()) * keptS * group.partitions();
    }
}
