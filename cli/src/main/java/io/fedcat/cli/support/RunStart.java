package io.fedcat.cli.support;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** When a command began. A process may be frozen before it gets as far as the command's own code. */
public final class RunStart {
    private static volatile boolean withTheProcess;

    private RunStart() {}

    /** Says that this process was started to run one command. */
    public static void isThatOfTheProcess() {
        withTheProcess = true;
    }

    static boolean isWithTheProcess() {
        return withTheProcess;
    }

    /** By {@link System#nanoTime}. In a process that runs many commands it is now, so ask before anything else. */
    public static long nanos() {
        long ageMs = withTheProcess ? ManagementFactory.getRuntimeMXBean().getUptime() : 0;
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs);
    }
}
