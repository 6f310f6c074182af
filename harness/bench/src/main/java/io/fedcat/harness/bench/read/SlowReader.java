package io.fedcat.harness.bench.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.SlowSession;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A client that asks for much and then stops reading. Its answers are checked, but not timed. */
final class SlowReader {
    private static final int REQUESTS = 64;

    /** Keeps a client whose node is down from spinning. */
    private static final long PAUSE_AFTER_FAILURE = Timeline.millis(100);

    private final ReadingRoom room;
    private final Timeline timeline;
    private final SlowSession session;
    private final SplittableRandom random;
    private final long stall;

    SlowReader(ReadingRoom room, Timeline timeline, SlowSession session, int number) {
        this.room = room;
        this.timeline = timeline;
        this.session = session;
        this.random = room.draws().of("slow client", number);
        this.stall = Timeline.seconds(room.settings().slow().stallS());
    }

    void start() {
        after(timeline.start() - timeline.now() + random.nextLong(stall + 1), this::loop);
    }

    private void loop() {
        if (timeline.isOver()) {
            return;
        }
        cut().thenCompose(unused -> {
                    CompletableFuture<?>[] answers =
                            Stream.generate(this::cut).limit(REQUESTS).toArray(CompletableFuture<?>[]::new);
                    session.freeze();
                    after(Math.min(stall, timeline.end() - timeline.now()), session::wake);
                    return CompletableFuture.allOf(answers);
                })
                .whenComplete((unused, failure) -> after(failure == null ? 0 : PAUSE_AFTER_FAILURE, this::loop));
    }

    private CompletableFuture<?> cut() {
        long askedAt = timeline.now();
        TablePlan table = room.tables().get(room.popularity().pick(random, askedAt));
        long floor = room.checker().floor(table.number());
        return session.cut(table.name()).whenComplete((answer, failure) -> {
            room.meter().count(Series.event(failure == null ? "slow_cuts_obtained" : "slow_cuts_failed"), askedAt);
            if (failure == null) {
                // Order among overlapping cuts is the shipped client's promise. A node may answer them in any.
                new CheckedClient(room.checker()).check(table, floor, answer);
            } else {
                room.checker().failed(table, failure);
            }
        });
    }

    private void after(long delay, Runnable step) {
        room.timer().schedule(() -> session.thread().execute(step), delay, NANOSECONDS);
    }
}
