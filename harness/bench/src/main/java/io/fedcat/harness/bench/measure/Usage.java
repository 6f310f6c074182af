package io.fedcat.harness.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a process has used. All but memory and disk count from its start.
 *
 * @param sentBytes 0 if the system does not say
 * @param turnedAway the connections and calls that it had no room for; likewise
 * @param term the newest election term that it knows of; likewise
 */
public record Usage(double cpuSeconds, long residentBytes, long diskBytes, long sentBytes, long turnedAway, long term) {
    public static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0);

    private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*(\\d+) kB");

    /** For a system that reports nothing but its term. */
    public static Usage ofTerm(long term) {
        return new Usage(0, 0, 0, 0, 0, term);
    }

    /** What the operating system says of a process on this machine, if it is alive, with the counts that only it knows. */
    public static Optional<Usage> of(long pid, long diskBytes, Usage ownAccount) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(cpu -> new Usage(
                        cpu.toMillis() / 1000.0,
                        residentBytes(pid),
                        diskBytes,
                        ownAccount.sentBytes,
                        ownAccount.turnedAway,
                        ownAccount.term));
    }

    private static long residentBytes(long pid) {
        try {
            Matcher line = RESIDENT.matcher(Files.readString(Path.of("/proc", Long.toString(pid), "status")));
            return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
        } catch (IOException goneOrNotLinux) {
            return 0;
        }
    }
}
