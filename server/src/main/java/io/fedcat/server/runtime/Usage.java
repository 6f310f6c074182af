package io.fedcat.server.runtime;

import io.fedcat.server.peer.Peers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What this node takes from its machine. A figure that the system does not offer is NaN. */
public final class Usage {
    private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*(\\d+) kB");

    private record Space(double usedBytes, double freeBytes) {
        static final Space UNKNOWN = new Space(Double.NaN, Double.NaN);
    }

    private final Executor diskThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-disk-usage", true));
    private CompletableFuture<Space> measuring = CompletableFuture.completedFuture(Space.UNKNOWN);
    private final Path dataDirectory;
    private final Peers peers;

    public Usage(Path dataDirectory, Peers peers) {
        this.dataDirectory = dataDirectory;
        this.peers = peers;
    }

    public static double cpuSeconds() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .map(time -> time.toMillis() / 1000.0)
                .orElse(Double.NaN);
    }

    public static double residentBytes() {
        try {
            Matcher resident = RESIDENT.matcher(Files.readString(Path.of("/proc/self/status")));
            return resident.find() ? 1024.0 * Long.parseLong(resident.group(1)) : Double.NaN;
        } catch (IOException notLinux) {
            return Double.NaN;
        }
    }

    public static long heapBytes() {
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    public static double collectionSeconds() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                        // The cycles of ZGC and Shenandoah run beside the node. Their pauses are counted apart.
                        .filter(collector -> !collector.getName().endsWith("Cycles"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                / 1000.0;
    }

    public double freeDiskBytes() {
        return space().freeBytes;
    }

    public double diskBytes() {
        return space().usedBytes;
    }

    public long bytesSentToPeers() {
        return peers.sentBytes();
    }

    /** Asks the disk on another thread. If the disk hangs, only one thread waits for it, and the other metrics are still served. */
    private synchronized Space space() {
        if (measuring.isDone()) {
            File directory = dataDirectory.toFile();
            measuring = CompletableFuture.supplyAsync(
                    () -> new Space(sizeOf(directory, new HashSet<>()), directory.getUsableSpace()), diskThread);
            return measuring
                    .copy()
                    .completeOnTimeout(Space.UNKNOWN, 1, TimeUnit.SECONDS)
                    .join();
        }
        return Space.UNKNOWN;
    }

    /** Snapshots share files by hard links, so each file counts once. A file that is deleted meanwhile counts as empty. */
    private static long sizeOf(File file, Set<Object> counted) {
        File[] children = file.listFiles();
        if (children != null) {
            return Arrays.stream(children)
                    .mapToLong(child -> sizeOf(child, counted))
                    .sum();
        }
        try {
            BasicFileAttributes attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
            return attributes.fileKey() == null || counted.add(attributes.fileKey()) ? attributes.size() : 0;
        } catch (IOException deleted) {
            return 0;
        }
    }
}
