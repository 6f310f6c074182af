package io.fedcat.harness.bench.read;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.check.Sighting;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.InTurn;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.thin.Copy;
import io.fedcat.harness.bench.thin.ThinClient;
import io.fedcat.harness.bench.thin.ThinCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.Problem;
import java.util.ArrayList;
import java.util.Iterator;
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

    /** Where there are thin clients, one stream of cuts in so many keeps shipped ones. */
    private static final int STREAMS_PER_SHIPPED = 10;

    private record Reader(Session session, CheckedClient client) {}

    private record GroupSeries(Series warm, Series cold, Series oneShot, Series thin) {
        static GroupSeries of(int group) {
            Function<String, Series> series = kind -> new Series(Series.Measure.CUT, kind, Integer.toString(group));
            return new GroupSeries(
                    series.apply("warm"), series.apply("cold"), series.apply("one_shot"), series.apply("thin"));
        }
    }

    private final ReadingRoom room;
    private final List<ReaderThread> threads;
    private final List<ThinThread> thinThreads;
    private final Share share;
    private final int streamCount;
    private final Reader[] readers;
    private final ThinClient[] thinClients;
    private final List<GroupSeries> waits;
    private final Holds holds;
    private final LongAdder underWay = new LongAdder();

    /** @param thinThreads none, if all clients are to be shipped ones */
    public Crowd(ReadingRoom room, List<ReaderThread> threads, List<ThinThread> thinThreads, Share share) {
        this.thinThreads = thinThreads;
        this.thinClients = new ThinClient[room.settings().clients()];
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
        connectThinClients();
        int[] own = ownClients().filter(client -> !isThin(client % streamCount)).toArray();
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

    private void connectThinClients() {
        ownClients()
                .filter(client -> isThin(client % streamCount))
                .boxed()
                .collect(groupingBy(client -> thinThreadOf(client % streamCount)))
                .forEach((thread, numbers) -> {
                    Iterator<ThinClient> connected =
                            thread.connect(numbers.size()).join().iterator();
                    numbers.forEach(number -> thinClients[number] = connected.next());
                });
    }

    private IntStream ownClients() {
        return IntStream.range(0, readers.length).filter(client -> share.owns(client % streamCount));
    }

    public void startSlowClients(Timeline timeline) {
        share.of(room.settings().slow().clients())
                .forEach(number ->
                        new SlowReader(room, timeline, threads.get(0).target().openSlow(), number).start());
    }

    /** Sends this generator's share of an offer, and returns once every cut is answered or has failed. */
    public void offer(Offer offer, Timeline timeline) throws InterruptedException {
        List<CompletableFuture<Void>> allSent = new ArrayList<>();
        streamsBy(this::threadOf, false, offer).forEach((thread, own) -> {
            DueCuts cuts = new DueCuts(timeline, own, (ask, due) -> send(ask, timeline, due::send));
            allSent.add(new Pacer(thread.loop(), timeline, cuts).start());
        });
        streamsBy(this::thinThreadOf, true, offer).forEach((thread, own) -> {
            DueCuts cuts = new DueCuts(timeline, own, (ask, unused) -> sendThin(ask, timeline));
            allSent.add(thread.offer(cuts, room.meter(), timeline));
        });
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

    private <T> Map<T, List<CutStream>> streamsBy(Function<Integer, T> thread, boolean thin, Offer offer) {
        return share.of(streamCount)
                .filter(stream -> isThin(stream) == thin)
                .boxed()
                .collect(groupingBy(thread, mapping(stream -> new CutStream(room, stream, offer), toList())));
    }

    private void send(Ask ask, Timeline timeline, Runnable afterReply) {
        Reader reader = ask.oneShot() ? newReader(ask.client()) : readers[ask.client()];
        underWay.increment();
        TablePlan table = ask.table();
        GroupSeries ofGroup = waits.get(table.groupNumber());
        Series series = ask.oneShot()
                ? ofGroup.oneShot
                : ask.cold() || !reader.client.holds(table) ? ofGroup.cold : ofGroup.warm;
        if (isTooLate(ask, series, timeline)) {
            release(ask, reader);
            return;
        }
        if (ask.cold()) {
            reader.session.forget(table.name());
        }
        long floor = room.checker().floor(table.number());
        var unused = reader.session.cut(table.name()).whenComplete((answer, failure) -> {
            long wait = timeline.now() - ask.intendedAt();
            if (failure == null) {
                reader.client.check(table, floor, answer);
                if (ask.held()) {
                    holds.hold(table, answer.table());
                }
                ended(ask, series, wait);
            } else {
                failed(ask, series, wait, failure);
            }
            release(ask, reader);
            afterReply.run();
        });
    }

    private void sendThin(Ask ask, Timeline timeline) {
        if (ask.oneShot()) {
            threadOf(ask.client() % streamCount).loop().execute(() -> send(ask, timeline, () -> {}));
            return;
        }
        TablePlan plan = ask.table();
        Series series = waits.get(plan.groupNumber()).thin;
        if (isTooLate(ask, series, timeline)) {
            return;
        }
        long floor = room.checker().floor(plan.number());
        ThinClient sender = thinClients[ask.client()];
        ThinCut cut = new ThinCut(sender, plan) {
            @Override
            protected void obtained(long version, long pinnedForMs, Copy copy) {
                ended(ask, series, timeline.now() - ask.intendedAt());
                Sighting sighting = new Sighting(plan.number(), version, copy.changedAt(), copy.fingerprint());
                room.checker().check(plan, floor, pinnedForMs, sighting);
                if (ask.held()) {
                    holds.hold(plan, copy.table(plan.name()));
                }
            }

            @Override
            protected void failed(CatalogException why) {
                Crowd.this.failed(ask, series, timeline.now() - ask.intendedAt(), why);
            }
        };
        sender.ask(cut, !ask.cold());
    }

    /** Notes how late a cut is sent, and ends it if it could only fail. */
    private boolean isTooLate(Ask ask, Series series, Timeline timeline) {
        long late = timeline.now() - ask.intendedAt();
        room.meter().record(Series.LATE, ask.intendedAt(), late);
        if (late > PATIENCE) {
            ended(ask, series, Timeline.NEVER);
        }
        return late > PATIENCE;
    }

    private void failed(Ask ask, Series series, long wait, Throwable failure) {
        room.checker().failed(ask.table(), failure);
        if (Problem.of(failure).retryAfterMs() > 0) {
            room.meter().record(Series.REFUSED, ask.intendedAt(), wait);
        }
        ended(ask, series, Timeline.NEVER);
    }

    private void ended(Ask ask, Series series, long wait) {
        long counted = wait > PATIENCE ? Timeline.NEVER : wait;
        room.meter().record(series, ask.intendedAt(), counted);
        Watch watch = room.watch();
        if (watch.isOnCut(ask.table().number(), ask.intendedAt())) {
            room.meter().record(Series.WATCHED, ask.intendedAt(), counted);
            if (wait <= PATIENCE) {
                watch.cuts().beat(ask.intendedAt() + wait);
            }
        }
    }

    private void release(Ask ask, Reader reader) {
        if (ask.oneShot()) {
            reader.session.close();
        }
        underWay.decrement();
    }

    private Reader newReader(int client) {
        return new Reader(threadOf(client % streamCount).target().open(), new CheckedClient(room.checker()));
    }

    private boolean isThin(int stream) {
        return !thinThreads.isEmpty() && stream / share.count() % STREAMS_PER_SHIPPED != 0;
    }

    private ReaderThread threadOf(int stream) {
        int own = stream / share.count();
        return threads.get((thinThreads.isEmpty() ? own : own / STREAMS_PER_SHIPPED) % threads.size());
    }

    private ThinThread thinThreadOf(int stream) {
        int own = stream / share.count();
        return thinThreads.get((own - own / STREAMS_PER_SHIPPED) % thinThreads.size());
    }
}
