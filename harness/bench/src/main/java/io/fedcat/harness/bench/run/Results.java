package io.fedcat.harness.bench.run;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.check.Findings;
import io.fedcat.harness.bench.generator.Message;
import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Pulse;
import io.fedcat.harness.bench.measure.UsageLog;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Fault;
import io.fedcat.harness.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/** All that the coordinator has learnt of a run. */
public final class Results {
    /** A fault as it was dealt: later than planned, if there was no leader to aim at. */
    public record Dealt(Fault fault, List<Integer> nodes, long start, long end) {}

    private final Workload workload;
    private final Popularity popularity;
    private final Watch watch;
    private final Measurements measurements = new Measurements();
    private final Findings findings = new Findings();
    private final List<UsageLog> nodes = new CopyOnWriteArrayList<>();
    private final List<UsageLog> generators = new CopyOnWriteArrayList<>();
    private final List<Dealt> faults = new CopyOnWriteArrayList<>();
    private final List<String> troubles = new CopyOnWriteArrayList<>();
    private final LongAdder checked = new LongAdder();
    private final LongAdder unsettled = new LongAdder();

    Results(Workload workload) {
        this.workload = workload;
        this.popularity = new Popularity(workload);
        this.watch = Watch.of(workload, popularity);
    }

    public Workload workload() {
        return workload;
    }

    public Pulse watchedCuts() {
        return watch.cuts();
    }

    /** Of the table that was hottest at a fault's planned time. */
    public Pulse watchedCommitsAt(double seconds) {
        return requireNonNull(watch.commits().get(popularity.hottest(Timeline.seconds(seconds))));
    }

    public Measurements measurements() {
        return measurements;
    }

    public Findings findings() {
        return findings;
    }

    public List<UsageLog> nodes() {
        return nodes;
    }

    public List<UsageLog> generators() {
        return generators;
    }

    public List<Dealt> faults() {
        return faults;
    }

    /** What fails the run without being a wrong answer, such as a node that died by itself. */
    public List<String> troubles() {
        return troubles;
    }

    public long checked() {
        return checked.sum();
    }

    public long unsettled() {
        return unsettled.sum();
    }

    UsageLog addGenerator() {
        UsageLog log = new UsageLog();
        generators.add(log);
        return log;
    }

    void add(Message.Closing closing) {
        checked.add(closing.checked());
        unsettled.add(closing.unsettled());
        troubles.addAll(closing.troubles());
        watch.cuts().add(closing.cuts());
        watch.commits()
                .forEach((table, pulse) ->
                        pulse.add(requireNonNull(closing.commits().get(table))));
    }
}
