package io.fedcat.harness.bench.check;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.model.error.CatalogException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** One generator's knowledge of how new a cut must be, and its outlet for sightings. Any thread may use it. */
public final class Checker {
    private final Target.Order order;
    private final long leastPinMs;
    private final Findings findings;
    private final Consumer<Sighting> outlet;
    private final HighestVersion highestKnown;
    private final AtomicLongArray highestSaved;
    private final AtomicReferenceArray<Sighting> lastSent;
    private final LongAdder checked = new LongAdder();

    public Checker(
            Target.Order order,
            HighestVersion highestKnown,
            int tables,
            Duration leastPin,
            Findings findings,
            Consumer<Sighting> outlet) {
        this.order = order;
        this.highestKnown = highestKnown;
        this.leastPinMs = leastPin.toMillis();
        this.findings = findings;
        this.outlet = outlet;
        this.highestSaved = new AtomicLongArray(tables);
        this.lastSent = new AtomicReferenceArray<>(tables);
    }

    /** The least version that a cut may have if it is asked for after this call. */
    public long floor(int table) {
        return switch (order) {
            case CATALOG -> highestKnown.get();
            case TABLE -> highestSaved.get(table);
            case NONE -> 0;
        };
    }

    public void saved(int table, long version) {
        highestSaved.accumulateAndGet(table, version, Math::max);
        highestKnown.raiseTo(version);
    }

    public long checked() {
        return checked.sum();
    }

    public Findings findings() {
        return findings;
    }

    public Target.Order order() {
        return order;
    }

    /** A cut may fail for want of a majority. Any other failure, such as an unknown table, is a wrong answer. */
    public void failed(TablePlan plan, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof CatalogException refusal && refusal.code().httpStatus() == 503)) {
            findings.add("%s: a cut failed with %s".formatted(plan.name(), cause));
        }
    }

    /** @param floor what {@link #floor} said before the cut was asked for */
    public void check(TablePlan plan, long floor, long pinnedForMs, Sighting sighting) {
        checked.increment();
        if (sighting.version() < floor) {
            findings.add("%s: a cut is stale: it has version %d, but %d was known before it was asked for"
                    .formatted(plan.name(), sighting.version(), floor));
        }
        if (pinnedForMs < leastPinMs) {
            findings.add("%s: a cut is pinned for %d ms, but needs %d".formatted(plan.name(), pinnedForMs, leastPinMs));
        }
        highestKnown.raiseTo(sighting.version());
        Sighting last = lastSent.get(plan.number());
        if (last == null || !last.covers(sighting)) {
            lastSent.set(plan.number(), sighting);
            outlet.accept(sighting);
        }
    }
}
