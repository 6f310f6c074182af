package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What another JVM's heap holds after a full collection. */
record LiveHeap(ProcessHandle process, Map<String, Long> bytesByClass) {
    private static final Pattern LINE = Pattern.compile("\\d+: +\\d+ +(\\d+) +(\\S+)");

    /** The least of a few looks, since work that is under way holds memory too. */
    static LiveHeap of(ProcessHandle process) {
        return Stream.generate(() -> look(process))
                .limit(3)
                .min(Comparator.comparingLong(LiveHeap::bytes))
                .orElseThrow();
    }

    long bytes() {
        return bytesByClass.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The classes that have gained the most bytes. */
    List<Map.Entry<String, Long>> growthSince(LiveHeap earlier) {
        return bytesByClass.entrySet().stream()
                .map(now ->
                        Map.entry(now.getKey(), now.getValue() - earlier.bytesByClass.getOrDefault(now.getKey(), 0L)))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(12)
                .toList();
    }

    private static LiveHeap look(ProcessHandle process) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            Process asked = new ProcessBuilder(jcmd, String.valueOf(process.pid()), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String histogram = new String(asked.getInputStream().readAllBytes(), UTF_8);
            assertThat(histogram).contains("java.lang.String");
            return new LiveHeap(
                    process,
                    LINE.matcher(histogram)
                            .results()
                            .collect(Collectors.toMap(
                                    line -> line.group(2), line -> Long.parseLong(line.group(1)), Long::sum)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
