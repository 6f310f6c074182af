package io.fedcat.harness.simulation.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What happened in one history. Its hash also covers every point that was passed, so equal hashes mean an exact replay. */
public final class Trace {
    private final List<String> lines = new ArrayList<>();
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private long hash;

    /** @param line the same in every replay, and so without paths */
    public void add(String line) {
        cover(line);
        lines.add(line);
    }

    /** For the reader alone. It may differ between replays. */
    public void remark(String text) {
        text.lines().forEach(line -> lines.add("        | " + line));
    }

    /** Counts something that the histories are meant to reach. */
    public void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    public void cover(String text) {
        hash = Long.rotateLeft(hash, 5) * 0x9E3779B97F4A7C15L + text.hashCode();
    }

    public long hash() {
        return hash;
    }

    public List<String> lines() {
        return List.copyOf(lines);
    }

    public SortedMap<String, Long> counts() {
        return new TreeMap<>(counts);
    }
}
