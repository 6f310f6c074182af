package io.fedcat.harness.bench.measure;

import java.util.BitSet;

/** The milliseconds of the timed window in which something happened. Those of several generators are joined by OR. */
public final class Pulse {
    private static final int JUST_BEFORE_MS = 1000;

    private final BitSet millis = new BitSet();
    private volatile int last = -1;

    public void beat(long time) {
        int milli = (int) Math.floorDiv(time, 1_000_000);
        if (milli >= 0 && milli != last) {
            last = milli;
            synchronized (this) {
                millis.set(milli);
            }
        }
    }

    public synchronized byte[] toBytes() {
        return millis.toByteArray();
    }

    public synchronized void add(byte[] other) {
        millis.or(BitSet.valueOf(other));
    }

    /**
     * The longest silence that overlaps {@code [from, to)}, at its whole length; the last one runs to {@code end}. One
     * that begins just before {@code to} and runs past it is left to whatever happened then, unless that is the end.
     */
    public synchronized int longestGapMs(int from, int to, int end) {
        int longest = 0;
        for (int beat = Math.max(0, millis.previousSetBit(from)); beat < Math.min(to, end); ) {
            int next = millis.nextSetBit(beat + 1);
            next = next < 0 ? end : next;
            if (next <= to || to >= end || beat < Math.max(from + 1, to - JUST_BEFORE_MS)) {
                longest = Math.max(longest, next - beat);
            }
            beat = next;
        }
        return longest;
    }
}
