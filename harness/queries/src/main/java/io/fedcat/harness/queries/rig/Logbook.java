package io.fedcat.harness.queries.rig;

import io.fedcat.harness.queries.Figure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** What happened in a run: how long each piece of work took, what failed, and what was wrong. It is safe for any threads. */
public final class Logbook {
    private static final int MAX_REASON = 200;

    /**
     * @param atMs when the work was due
     * @param took until its answer, or its failure
     */
    public record Sample(long atMs, Duration took, boolean failed) {}

    /** A span of the run, in milliseconds since its start. */
    public record Window(long fromMs, long toMs) {
        public double seconds() {
            return (toMs - fromMs) / 1000.0;
        }

        public boolean has(long ms) {
            return ms >= fromMs && ms < toMs;
        }
    }

    private final Map<String, Queue<Sample>> samples = new ConcurrentHashMap<>();
    private final Map<String, Long> failures = new ConcurrentHashMap<>();
    private final Queue<String> wrong = new ConcurrentLinkedQueue<>();
    private final AtomicLong checked = new AtomicLong();

    public void note(String work, long atMs, Duration took) {
        note(work, new Sample(atMs, took, false));
    }

    public void note(String work, Sample sample) {
        samples.computeIfAbsent(work, unused -> new ConcurrentLinkedQueue<>()).add(sample);
    }

    /** Failures that differ only in their numbers count as one kind. */
    public void failed(String work, Throwable why) {
        String reason = (work + ": " + why).replaceAll("[0-9]+", "N");
        failures.merge(reason.substring(0, Math.min(MAX_REASON, reason.length())), 1L, Long::sum);
    }

    public void checked(String what, Optional<String> fault) {
        checked.incrementAndGet();
        fault.ifPresent(found -> wrong.add(what + ": " + found));
    }

    public List<Sample> samples(String work, Window window) {
        return samples.getOrDefault(work, new ConcurrentLinkedQueue<>()).stream()
                .filter(sample -> window.has(sample.atMs()))
                .toList();
    }

    public List<Duration> times(String work, Window window) {
        return samples(work, window).stream().map(Sample::took).toList();
    }

    public Map<String, Long> failures() {
        return new TreeMap<>(failures);
    }

    public long failed() {
        return failures.values().stream().mapToLong(Long::longValue).sum();
    }

    public Optional<Figure> figure(String work, Window window) {
        return Optional.of(times(work, window))
                .filter(times -> !times.isEmpty())
                .map(times -> Figure.of(work, times));
    }

    public List<String> wrong() {
        return List.copyOf(wrong);
    }

    public long checked() {
        return checked.get();
    }
}
