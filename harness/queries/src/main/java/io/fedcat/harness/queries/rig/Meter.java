package io.fedcat.harness.queries.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The processor time and memory of groups of processes, with their descendants. The pools are one group, and the nodes n1, n2 and n3 another. */
public final class Meter {
    public static final String LOAD = "the load";

    /** @param residentMib is known only on Linux */
    public record Use(double cpuSeconds, double residentMib) {
        public Use plus(Use other) {
            return new Use(cpuSeconds + other.cpuSeconds, residentMib + other.residentMib);
        }
    }

    private final Supplier<Map<String, ProcessHandle>> roots;

    /** By group, each process that was ever seen. One that has ended keeps the time that it had at the last reading. */
    private final Map<String, Map<ProcessHandle, Use>> seen = new HashMap<>();

    public Meter(Supplier<Map<String, ProcessHandle>> roots) {
        this.roots = roots;
    }

    /** Read it about once a second, so that processes which come and go are counted. */
    public synchronized Map<String, Use> read() {
        seen.values().forEach(group -> group.replaceAll((process, last) -> new Use(last.cpuSeconds(), 0)));
        roots.get()
                .forEach((name, root) -> Stream.concat(Stream.of(root), root.descendants())
                        .forEach(process ->
                                read(name.replaceFirst("[0-9]+$", "").replaceFirst("^n$", "catalog"), process)));
        read(LOAD, ProcessHandle.current());
        Map<String, Use> groups = new TreeMap<>();
        seen.forEach((group, processes) ->
                groups.put(group, processes.values().stream().reduce(new Use(0, 0), Use::plus)));
        return groups;
    }

    private void read(String group, ProcessHandle process) {
        process.info()
                .totalCpuDuration()
                .ifPresent(cpu -> seen.computeIfAbsent(group, any -> new HashMap<>())
                        .put(process, new Use(cpu.toNanos() / 1e9, residentMib(process))));
    }

    private static double residentMib(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                    .filter(line -> line.startsWith("RssAnon:"))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) / 1024.0)
                    .sum();
        } catch (IOException goneOrNotLinux) {
            return 0;
        }
    }
}
