package io.fedcat.server.http;

import com.sun.jna.Library;
import com.sun.jna.Native;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;

/** Ties event loops to cores. */
public final class Cores {
    interface C extends Library {
        long syscall(long n, long pid, long[] attr, long flags);

        int sched_getaffinity(int thread, long bytes, long[] mask);

        int sched_setaffinity(int thread, long bytes, long[] mask);
    }

    private final C c = Native.load("c", C.class);
    private final int[] allowed;
    private final AtomicInteger next = new AtomicInteger();

    Cores() {
        long[] mask = new long[16];
        c.sched_getaffinity(0, 128, mask);
        allowed = BitSet.valueOf(mask).stream().toArray();
    }

    public static void slice(long micros) {
        if (micros > 0) {
            long r = Native.load("c", C.class).syscall(314, 0, new long[] {48, 0, 0, micros * 1000, 0, 0}, 0);
            if (r != 0) throw new IllegalStateException("slice");
        }
    }

    void pinThisThread() {
        int core = allowed[next.getAndIncrement() % allowed.length];
        long[] mask = new long[16];
        mask[core / 64] = 1L << core;
        c.sched_setaffinity(0, 128, mask);
    }
}
