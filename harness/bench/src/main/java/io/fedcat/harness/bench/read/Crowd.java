package io.fedcat.harness.bench.read;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.InTurn;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.error.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One generator's reading clients. Cuts go out at their intended times, whatever has become of earlier ones. */
public final class Crowd {
    /** Over all generators. A client that is kept waiting tries a second node, and both then hold a file for it. */
    private static final int CONNECT_AT_ONCE = 64;

    private static final long PATIENCE = Session.PATIENCE.toNanos();

    private record Reader(Session session, CheckedClient client) {}

    private record GroupSeries(Series warm, Series cold, Series oneShot) {
        static GroupSeries of(int group) {
            Function<String, Series> series = kind -> new Series(Series.Measure.CUT, kind, Integer.toString(group));
            return new GroupSeries(series.apply("warm"), series.apply("cold"), series.apply("one_shot"));
        }
    }

    private final ReadingRoom room;
    private final List<ReaderThread> threads;
    private final Share share;
    private final int streamCount;
    private final Reader[] readers;
    private final List<GroupSeries> waits;
    private final Holds holds;
    private final LongAdder underWay = new LongAdder();

    public Crowd(ReadingRoom room, List<ReaderThread> threads, Share share) {
        this.room = room;
        this.threads = threads;
        this.share = share;
        this.streamCount = CutStream.countFor(room.settings());
        this.readers = new Reader[room.settings().clients()];
        int lastGroup = room.tables().get(room.tables().size() - 1).groupNumber();
        this.waits =
                IntStream.rangeClosed(0, lastGroup).mapToObj(GroupSeries::of).toList();
        this.holds = new Holds(room);
    }

    /** Has each client get one cut, which opens its connection. */
    public void connect() {
        int[] own = IntStream.range(0, readers.length)
                .filter(client -> share.owns(client % streamCount))
                .toArray();
        TablePlan table = room.tables().get(0);
        InTurn.all(own.length, Math.max(4, CONNECT_AT_ONCE / share.count()), i -> {
            Reader reader = newReader(own[i]);
            readers[own[i]] = reader;
            long floor = room.checker().floor(table.number());
            return InTurn.retrying(() -> InTurn.on(
                    reader.session.thread(),
                    () -> reader.session
                            .cut(table.name())
                            .thenAccept(answer -> reader.client.check(table, floor, answer))));
        });
    }

    public void startSlowClients(Timeline timeline) {
        share.of(room.settings().slow().clients())
                .forEach(number ->
                        new SlowReader(room, timeline, threads.get(0).target().openSlow(), number).start());
    }

    /** Sends this generator's share of an offer, and returns once every cut is answered or has failed. */
    public void offer(Offer offer, Timeline timeline) throws InterruptedException {
        Map<ReaderThread, List<CutStream>> streams = share.of(streamCount)
                .boxed()
                .collect(groupingBy(this::threadOf, mapping(stream -> new CutStream(room, stream, offer), toList())));
        List<CompletableFuture<Void>> allSent = new ArrayList<>();
        streams.forEach((thread, own) -> allSent.add(
                new Pacer(thread.loop(), timeline, own, (ask, pacer) -> send(ask, timeline, pacer)).start()));
        allSent.forEach(CompletableFuture::join);
        timeline.sleepUntil(offer.end());
        long giveUpAt = timeline.now() + 2 * PATIENCE;
        while (underWay.sum() > 0 && timeline.now() < giveUpAt) {
            Thread.sleep(10);
        }
    }

    public void endHolds() {
        holds.endAll();
    }

    private void send(Ask ask, Timeline timeline, Pacer pacer) {
        Reader reader = ask.oneShot() ? newReader(ask.client()) : readers[ask.client()];
        underWay.increment();
        TablePlan table = ask.table();
        GroupSeries ofGroup = waits.get(table.groupNumber());
        Series series = ask.oneShot()
                ? ofGroup.oneShot
                : ask.cold() || !reader.client.holds(table) ? ofGroup.cold : ofGroup.warm;
        long late = timeline.now() - ask.intendedAt();
        room.meter().record(Series.LATE, ask.intendedAt(), late);
        if (late > PATIENCE) {
            ended(ask, reader, series, Timeline.NEVER);
            return;
        }
        if (ask.cold()) {
            reader.session.forget(table.name());
        }
        long floor = room.checker().floor(table.number());
        reader.session.cut(table.name()).whenComplete((answer, failure) -> {
            long wait = timeline.now() - ask.intendedAt();
            if (failure == null) {
                reader.client.check(table, floor, answer);
                if (ask.held()) {
                    holds.hold(table, answer.table());
                }
            } else {
                room.checker().failed(table, failure);
                if (Problem.of(failure).retryAfterMs() > 0) {
                    room.meter().record(Series.REFUSED, ask.intendedAt(), wait);
                }
            }
            ended(ask, reader, series, failure == null ? wait : Timeline.NEVER);
            pacer.sendDue();
        });
    }

    private void ended(Ask ask, Reader reader, Series series, long wait) {
        long counted = wait > PATIENCE ? Timeline.NEVER : wait;
        room.meter().record(series, ask.intendedAt(), counted);
        Watch watch = room.watch();
        if (watch.isOnCut(ask.table().number(), ask.intendedAt())) {
            room.meter().record(Series.WATCHED, ask.intendedAt(), counted);
            if (wait <= PATIENCE) {
                watch.cuts().beat(ask.intendedAt() + wait);
            }
        }
        if (ask.oneShot()) {
            reader.session.close();
        }
        underWay.decrement();
    }

    private Reader newReader(int client) {
        return new Reader(threadOf(client % streamCount).target().open(), new CheckedClient(room.checker()));
    }

    private ReaderThread threadOf(int stream) {
        return threads.get(stream / share.count() % threads.size());
    }
}
