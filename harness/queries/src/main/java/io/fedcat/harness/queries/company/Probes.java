package io.fedcat.harness.queries.company;

import io.fedcat.client.PinnedCut;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Times one more event of a table, from its acknowledgement to an SQL answer that has it. Each table of a kind is as likely as the next. */
final class Probes {
    private static final Duration SLEEP = Duration.ofSeconds(10);
    private static final double BUSY_PER_S = 1;

    /** A probe's query sums up so many of the newest events. */
    private static final int RECENT = 1000;

    private static final long LEAST_PAUSE_MS = 10;

    /** The pause between two cuts grows with the wait, and so adds at most this share to it. */
    private static final int PAUSES_IN_A_WAIT = 50;

    enum Kind {
        BUSY("a busy table", 1000),
        KEYED("a keyed table", 1000),
        QUIET("a quiet table", 1000),
        ASLEEP("a live table after a sleep", 1500),
        IDLE("an idle table", 1500);

        final String title;
        final Duration target;

        Kind(String of, long targetMs) {
            this.title = "From an acknowledgement to an answer, of " + of;
            this.target = Duration.ofMillis(targetMs);
        }

        static Kind of(Topic topic) {
            if (topic.sent() == 0 || topic.silence().compareTo(SLEEP) > 0) {
                return topic.group.isIdle() ? IDLE : ASLEEP;
            }
            return topic.isKeyed() ? KEYED : topic.rate > BUSY_PER_S ? BUSY : QUIET;
        }
    }

    private record Acknowledged(long event, long atNanos) {}

    private final Workload workload;
    private final List<Topic> topics;
    private final Producers producers;
    private final Readers readers;
    private final Logbook logbook;
    private final Clock clock;

    Probes(Workload workload, List<Topic> topics, Producers producers, Readers readers, Logbook logbook, Clock clock) {
        this.workload = workload;
        this.topics = topics.stream().filter(topic -> topic.mayBeProbed).toList();
        this.producers = producers;
        this.readers = readers;
        this.logbook = logbook;
        this.clock = clock;
    }

    static long recentOf(Topic topic) {
        return Math.max(0, topic.sent() - RECENT);
    }

    /** The kinds take turns. One that has no table now misses its turn. */
    void probe(long turn) throws InterruptedException {
        Kind kind = Kind.values()[(int) (turn % Kind.values().length)];
        List<Topic> choice = topics.stream()
                .filter(topic -> !topic.isStruck && !topic.isDeleted && Kind.of(topic) == kind)
                .filter(topic -> kind != Kind.QUIET || !topic.group.isIdle())
                .toList();
        if (!choice.isEmpty()) {
            chase(choice.get(ThreadLocalRandom.current().nextInt(choice.size())), kind);
        }
    }

    /** A probe that fails counts with the whole patience, so that failing cannot pass for speed. */
    private void chase(Topic topic, Kind kind) throws InterruptedException {
        long atMs = clock.nowMs();
        try {
            logbook.note(kind.title, atMs, untilAnswered(topic));
        } catch (RuntimeException | ExecutionException | TimeoutException e) {
            if (!topic.isStruck && !topic.isDeleted) {
                logbook.note(kind.title, new Logbook.Sample(atMs, workload.patience(), true));
                logbook.failed("a probe", e);
            }
        }
    }

    private Duration untilAnswered(Topic topic) throws InterruptedException, ExecutionException, TimeoutException {
        long from = recentOf(topic);
        CompletableFuture<Acknowledged> sent = new CompletableFuture<>();
        producers.send(topic, event -> sent.complete(new Acknowledged(event, System.nanoTime())));
        Acknowledged acknowledged = sent.get(workload.patience().toSeconds(), TimeUnit.SECONDS);
        PinnedCut cut = readers.cut(topic);
        // Asking SQL again and again would be a load of its own.
        while (Readers.endsOf(cut.table()).get(topic.laneOf(acknowledged.event()))
                <= topic.offsetOf(acknowledged.event())) {
            Duration waited = Crew.since(acknowledged.atNanos());
            if (topic.isDeleted || waited.compareTo(workload.patience()) > 0) {
                throw new TimeoutException("the event was not published in time");
            }
            Thread.sleep(Math.max(LEAST_PAUSE_MS, waited.toMillis() / PAUSES_IN_A_WAIT));
            cut = readers.cut(topic);
        }
        return Duration.ofNanos(readers.query(topic, from, cut) - acknowledged.atNanos());
    }
}
