package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Product;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The most that each of the product's processes has held, with its descendants. It reads Linux's {@code /proc}. */
final class Footprints {
    /** Linux often allows a machine only twice as many. Beyond this, the service with the most is killed. */
    private static final int MOST_THREADS = 16_000;

    record Footprint(long threads, long sockets, long descriptors, double gib) {
        static final Footprint NONE = new Footprint(0, 0, 0, 0);

        Footprint plus(Footprint other) {
            return new Footprint(
                    threads + other.threads, sockets + other.sockets, descriptors + other.descriptors, gib + other.gib);
        }

        Footprint highest(Footprint other) {
            return new Footprint(
                    Math.max(threads, other.threads),
                    Math.max(sockets, other.sockets),
                    Math.max(descriptors, other.descriptors),
                    Math.max(gib, other.gib));
        }
    }

    private final Product product;
    private final Logbook logbook;
    private final Map<String, Footprint> peaks = new TreeMap<>();
    private final Set<ProcessHandle> accountedFor = ConcurrentHashMap.newKeySet();
    private double peakGibOfAll;

    Footprints(Product product, Logbook logbook) {
        this.product = product;
        this.logbook = logbook;
    }

    synchronized void read() {
        Map<String, Footprint> now = new HashMap<>();
        product.processes().forEach((name, root) -> {
            now.put(
                    name,
                    Stream.concat(Stream.of(root), root.descendants())
                            .map(Footprints::of)
                            .reduce(Footprint.NONE, Footprint::plus));
            if (!root.isAlive() && accountedFor.add(root)) {
                logbook.failed(name, new IllegalStateException("it ended by itself"));
            }
        });
        now.forEach((name, footprint) -> peaks.merge(name, footprint, Footprint::highest));
        Footprint all = now.values().stream().reduce(Footprint.NONE, Footprint::plus);
        peakGibOfAll = Math.max(peakGibOfAll, all.gib());
        if (all.threads() > MOST_THREADS) {
            String largest = Collections.max(
                            now.entrySet(),
                            Comparator.comparingLong(
                                    service -> service.getValue().threads()))
                    .getKey();
            logbook.failed(largest, new IllegalStateException("it was killed for its many threads"));
            kill(largest);
        }
    }

    /** Its end is no failure. */
    void kill(String service) {
        ProcessHandle process = product.process(service);
        accountedFor.add(process);
        process.destroyForcibly();
    }

    /** The highest of the services whose names begin so. */
    synchronized Footprint peakOf(String kind) {
        return peaks.entrySet().stream()
                .filter(peak -> peak.getKey().startsWith(kind))
                .map(Map.Entry::getValue)
                .reduce(Footprint.NONE, Footprint::highest);
    }

    /** With the catalog's nodes. */
    synchronized double peakGibOfAll() {
        return peakGibOfAll;
    }

    private static Footprint of(ProcessHandle process) {
        Path home = Path.of("/proc", Long.toString(process.pid()));
        try (Stream<Path> listing = Files.list(home.resolve("fd"))) {
            List<Path> descriptors = listing.toList();
            List<String> status = Files.readAllLines(home.resolve("status"));
            return new Footprint(
                    number(status, "Threads:"),
                    descriptors.stream().filter(Footprints::isSocket).count(),
                    descriptors.size(),
                    number(status, "VmRSS:") / (double) (1 << 20));
        } catch (IOException | UncheckedIOException gone) {
            return Footprint.NONE;
        }
    }

    private static long number(List<String> status, String name) {
        return status.stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }

    private static boolean isSocket(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("socket");
        } catch (IOException closed) {
            return false;
        }
    }
}
