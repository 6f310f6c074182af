package io.fedcat.harness.bench.measure;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One process's usage, read at the start of each second. */
public final class UsageLog {
    private final NavigableMap<Integer, Usage> readings = new TreeMap<>();

    public synchronized void add(int second, Usage usage) {
        readings.put(second, usage);
    }

    /** The last term that the node had reported by the start of a second, or 0. */
    public synchronized long termAt(int second) {
        // A node that is starting reports no term yet.
        for (Usage reading : readings.headMap(second, true).descendingMap().values()) {
            if (reading.term() > 0) {
                return reading.term();
            }
        }
        return 0;
    }

    /** What was used and counted within a window, and the highest memory, disk and term. */
    public synchronized Usage within(Window window) {
        Usage sum = Usage.NONE;
        Map.Entry<Integer, Usage> before = readings.floorEntry(window.first());
        Usage last = before == null ? Usage.NONE : before.getValue();
        for (Usage now : readings.subMap(window.first(), false, window.secondAfter(), true)
                .values()) {
            // A process that was restarted counts from 0 again.
            Usage base = now.cpuSeconds() < last.cpuSeconds() ? Usage.NONE : last;
            sum = new Usage(
                    sum.cpuSeconds() + now.cpuSeconds() - base.cpuSeconds(),
                    Math.max(sum.residentBytes(), now.residentBytes()),
                    Math.max(sum.diskBytes(), now.diskBytes()),
                    sum.sentBytes() + Math.max(0, now.sentBytes() - base.sentBytes()),
                    sum.turnedAway() + Math.max(0, now.turnedAway() - base.turnedAway()),
                    Math.max(sum.term(), now.term()));
            last = now;
        }
        return sum;
    }
}
