package io.fedcat.harness.bench.run;

import com.sun.management.UnixOperatingSystemMXBean;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.Workload;
import java.lang.management.ManagementFactory;

/**
 * How many processes it takes to hold a workload's connections on one machine.
 *
 * @param openFiles the most that a process may have
 */
public record FileBudget(Workload workload, long openFiles) {
    /** What a process needs for itself, and for writers. */
    private static final int SPARE_FILES = 4000;

    /** One address has about this many ports to connect to a node from. */
    private static final int PORTS = 28_000;

    /** From about this rate on, a client keeps a second stream open. */
    private static final double BUSY_CUTS_PER_S = 2;

    public static FileBudget onThisMachine(Workload workload) {
        return new FileBudget(
                workload,
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Long.MAX_VALUE);
    }

    /** A client may connect to three nodes while one fails or is slow, but it is rare for all idle ones to. */
    public int generators() {
        double perClient = usualPerClient() > 1 || !workload.faults().isEmpty() ? 3 : 1.5;
        return processesFor(perClient, openFiles);
    }

    public int nodes() {
        return processesFor(usualPerClient(), Math.min(openFiles, PORTS));
    }

    private int usualPerClient() {
        Readers readers = workload.readers();
        return readers.cutsPerS() >= BUSY_CUTS_PER_S * readers.clients() ? 2 : 1;
    }

    private int processesFor(double perClient, long most) {
        double sockets = perClient * workload.readers().clients()
                + workload.readers().slow().clients();
        return (int) Math.ceil(sockets / Math.max(most / 2, most - SPARE_FILES));
    }
}
