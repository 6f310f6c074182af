package io.fedcat.harness.bench.generator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.check.Checker;
import io.fedcat.harness.bench.check.Findings;
import io.fedcat.harness.bench.check.HighestVersion;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.read.Crowd;
import io.fedcat.harness.bench.read.Ramp;
import io.fedcat.harness.bench.read.ReaderThread;
import io.fedcat.harness.bench.read.ReadingRoom;
import io.fedcat.harness.bench.read.ThinThread;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.InTurn;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.thin.Copies;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.harness.bench.write.Workshop;
import io.fedcat.harness.bench.write.Writers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One generator's readers, writers and books, and what each of the coordinator's orders does with them. */
final class Generator {
    private static final long BOOKKEEPING_MS = 20;

    /** When one writer starves, thousands may. The report names the first few. */
    private static final int MAX_TROUBLES = 5;

    /** How often other machines are told the highest version known here. A staler cut than that, plus the trip, is caught. */
    private static final long ANNOUNCE_EVERY_NANOS = 200_000;

    /** What the tenth of the readers that are not thin need of the readers' cores. */
    private static final float SHIPPED_SHARE_OF_CORES = 0.25f;

    private final Message.Prepare plan;
    private final Subject subject;
    private final Link link;
    private final Consumer<Throwable> alarm;
    private final List<TablePlan> tables;
    private final Popularity popularity;
    private final Watch watch;
    private final Meter meter = new Meter();
    private final TrafficMeter traffic = new TrafficMeter(meter);
    private final Queue<String> troubles = new ArrayBlockingQueue<>(MAX_TROUBLES);
    private final Courier courier;
    private final HighestVersion highestKnown;
    private final Checker checker;
    private final Writers writers;
    private final Crowd crowd;
    private final ScheduledExecutorService books = Threads.single("books");
    private final Seats seats;
    private final List<ReaderThread> readerThreads;
    private final List<ThinThread> thinThreads;
    private volatile @Nullable Timeline timeline;

    Generator(Message.Prepare plan, Seats seats, Link link, Consumer<Throwable> alarm) {
        Workload workload = plan.workload();
        this.plan = plan;
        this.seats = seats;
        this.link = link;
        this.alarm = alarm;
        tables = TablePlan.of(workload, plan.runId());
        popularity = new Popularity(workload);
        watch = Watch.of(workload, popularity);
        courier = new Courier(plan.share(), tables, link);

        subject = Subject.named(plan.system());
        int cores = seats.readers().size();
        int shipped = plan.tuning().thinReaders() ? Math.max(1, Math.round(cores * SHIPPED_SHARE_OF_CORES)) : cores;
        readerThreads = Stream.generate(() -> ReaderThread.of(connect(1)))
                .limit(shipped)
                .toList();
        thinThreads = plan.tuning().thinReaders() ? thinThreads(Math.max(1, cores - shipped)) : List.of();

        Readers readers = workload.readers();
        Duration hold = Duration.ofNanos(
                readers.hold().fraction() > 0 ? Timeline.seconds(readers.hold().forS()) : 0);
        Duration leastPin = Collections.max(List.of(hold, Session.PATIENCE));
        String shared = plan.sharedFile();
        highestKnown = shared == null ? HighestVersion.ofThisProcess() : HighestVersion.sharedThrough(Path.of(shared));
        checker = new Checker(
                readerThreads.get(0).target().order(),
                highestKnown,
                tables.size(),
                leastPin,
                new Findings(),
                courier::post);
        Draws draws = new Draws(workload.seed());
        writers = new Writers(
                tables,
                new Workshop(draws, meter, checker, watch, Threads.single("writers' timer"), troubles::offer, alarm));
        crowd = new Crowd(
                new ReadingRoom(
                        readers,
                        tables,
                        popularity,
                        draws,
                        meter,
                        checker,
                        watch,
                        Threads.single("readers' timer"),
                        courier::post),
                readerThreads,
                thinThreads,
                plan.share());
    }

    void hear(Message.Known known) {
        highestKnown.raiseTo(known.version());
    }

    void hear(Message.Evidence evidence) {
        courier.receive(evidence);
    }

    void obey(Message order) throws InterruptedException {
        if (order instanceof Message.Prepare) {
            createTables();
            // Only where it must be, since on a machine that is busy with other work the compiler would never run.
            if (seats.pinned() && Ramp.isNeededFor(plan.workload().readers())) {
                Affinity.compileWhenIdle(seats.all());
            }
        } else if (order instanceof Message.Connect) {
            books.scheduleWithFixedDelay(alarmed(this::keepBooks), 0, BOOKKEEPING_MS, MILLISECONDS);
            Rehearsal.run();
            // Threads that a system's clients start for themselves must not be tied to the core that they began on.
            seatReaders(unused -> seats.all());
            crowd.connect();
            seatReaders(thread ->
                    List.of(seats.readers().get(thread % seats.readers().size())));
            // The garbage of setting up would otherwise bring on a collection while the compilers need the cores.
            System.gc();
        } else if (order instanceof Message.Start start) {
            start(new Timeline(start.lead(), start.start(), start.end()));
        } else if (order instanceof Message.Send send) {
            crowd.offer(send.offer(), requireNonNull(timeline));
            tally();
        } else if (order instanceof Message.Stop) {
            requireNonNull(timeline).endNow();
            crowd.endHolds();
            writers.stop();
            keepBooks();
        } else if (order instanceof Message.Finish) {
            finish();
        } else {
            throw new IllegalArgumentException("Expected an order; found " + order);
        }
    }

    /** The readers' cores are free until then, and a million tables need them. */
    private void createTables() {
        if (seats.pinned()) {
            Affinity.moveThisProcess(seats.all());
        }
        // Writers have threads of their own, so that a flood of cuts cannot delay them inside the generator.
        writers.createTables(
                plan.share().of(tables.size()).mapToObj(tables::get).toList(),
                this::connect,
                Math.max(1, plan.tireless() ? 2 * seats.otherThreads() / 3 : seats.otherThreads() / 2),
                seats.readers().size());
        if (seats.pinned()) {
            Affinity.moveThisProcess(seats.others());
        }
    }

    private Target connect(int threads) {
        Target target = subject.connect(plan.nodes(), threads, plan.tuning());
        traffic.watch(target::traffic);
        return target;
    }

    private List<ThinThread> thinThreads(int count) {
        Copies copies = new Copies(tables.size());
        List<ThinThread> threads = Stream.generate(
                        () -> new ThinThread(Threads.single("thin readers"), copies, plan.nodes()))
                .limit(count)
                .toList();
        threads.forEach(thread -> traffic.watch(thread::traffic));
        return threads;
    }

    private void seatReaders(IntFunction<List<Integer>> cores) {
        if (seats.pinned()) {
            List<Executor> threads = Stream.concat(
                            readerThreads.stream().map(ReaderThread::loop),
                            thinThreads.stream().map(ThinThread::executor))
                    .toList();
            InTurn.all(
                    threads.size(),
                    threads.size(),
                    thread -> CompletableFuture.runAsync(
                            () -> Affinity.moveThisThread(cores.apply(thread)), threads.get(thread)));
        }
    }

    private void start(Timeline run) {
        timeline = run;
        books.scheduleAtFixedRate(
                alarmed(this::tally), Math.floorMod(-run.now(), Timeline.SECOND), Timeline.SECOND, NANOSECONDS);
        if (plan.share().count() > 1 && plan.sharedFile() == null) {
            Threads.start("announcer", this::announce);
        }
        readerThreads.forEach(thread -> thread.recordCpu(meter, run));
        writers.start(run, plan.workload(), popularity, plan.tireless());
        crowd.startSlowClients(run);
    }

    private void announce() {
        for (long announced = 0; !books.isShutdown(); LockSupport.parkNanos(ANNOUNCE_EVERY_NANOS)) {
            if (highestKnown.get() > announced) {
                announced = highestKnown.get();
                link.send(new Message.Known(announced));
            }
        }
    }

    private void keepBooks() {
        Timeline run = timeline;
        traffic.record(run == null ? -Timeline.NEVER : run.now());
        meter.sort();
        courier.deliver(writers);
    }

    private synchronized void tally() {
        int second = (int) Math.ceil((double) requireNonNull(timeline).now() / Timeline.SECOND - 0.5);
        Usage usage = Usage.of(ProcessHandle.current().pid(), 0, Usage.NONE).orElse(Usage.NONE);
        link.send(new Message.Tally(meter.take(), checker.findings().take(), second, usage));
    }

    private void finish() {
        books.shutdown();
        keepBooks();
        tally();
        Map<Integer, byte[]> commits = new HashMap<>();
        watch.commits().forEach((table, pulse) -> commits.put(table, pulse.toBytes()));
        byte[] cuts = watch.cuts().toBytes();
        link.send(new Message.Closing(checker.checked(), writers.unsettled(), List.copyOf(troubles), cuts, commits));
    }

    /** A timer would swallow the exception, and stop the books in silence. */
    private Runnable alarmed(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                alarm.accept(e);
            }
        };
    }
}
