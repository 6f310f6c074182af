package io.fedcat.server.process;

import io.fedcat.server.peer.Peers;
import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What this node takes from its machine. A figure that the system does not offer is NaN. */
public final class Usage {
    private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*(\\d+) kB");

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
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                / 1000.0;
    }

    public long freeDiskBytes() {
        return dataDirectory.toFile().getUsableSpace();
    }

    public long diskBytes() {
        return sizeOf(dataDirectory.toFile());
    }

    public long bytesSentToPeers() {
        return peers.sentBytes();
    }

    /** By {@link File}, to which a file that is deleted meanwhile is just empty. */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(Usage::sizeOf).sum();
    }
}
