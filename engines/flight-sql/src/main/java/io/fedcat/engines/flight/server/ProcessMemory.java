package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * All the memory of another process, whoever in it has allocated that. It is 0 for a process that is ending.
 *
 * @param residentMib what is resident or swapped out
 * @param ownMib that without the files that it has mapped, such as the libraries that all runners share
 */
record ProcessMemory(long residentMib, long ownMib) {
    static final ProcessMemory NONE = new ProcessMemory(0, 0);

    private static final boolean HAS_PROC = Files.exists(Path.of("/proc/self/status"));

    private static final Pattern NUMBER = Pattern.compile("\\d+");

    /** Without /proc, each reading starts a process. */
    static final Duration INTERVAL = Duration.ofMillis(HAS_PROC ? 20 : 250);

    static ProcessMemory of(Process process) throws IOException {
        String pid = Long.toString(process.pid());
        try (InputStream in = HAS_PROC
                ? Files.newInputStream(Path.of("/proc", pid, "status"))
                : new ProcessBuilder("ps", "-o", "rss=", "-p", pid).start().getInputStream()) {
            String report = new String(in.readAllBytes(), ISO_8859_1);
            long kib = HAS_PROC
                    ? numberAfter("\nVmRSS:", report) + numberAfter("\nVmSwap:", report)
                    : numberAfter("", report);
            return new ProcessMemory(kib >> 10, (kib - numberAfter("\nRssFile:", report)) >> 10);
        }
    }

    private static long numberAfter(String name, String report) {
        int at = report.indexOf(name);
        Matcher number = NUMBER.matcher(report);
        return at >= 0 && number.find(at) ? Long.parseLong(number.group()) : 0;
    }

    /** If the machine runs out of memory between two readings, Linux is to end this process rather than any other. */
    static void sacrificeFirst(Process process) {
        try {
            Files.writeString(Path.of("/proc", Long.toString(process.pid()), "oom_score_adj"), "1000");
        } catch (IOException ignored) {
            // Other systems have no such setting, and the readings still limit the process.
        }
    }
}
