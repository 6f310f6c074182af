package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Mix;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table and its topic. Its events go to its lanes in turn, and their values follow from their numbers, so an answer can be checked
 * without keeping what was sent. It is safe for any threads.
 */
final class Topic {
    static final int MOST_LANES = 1024;

    private static final int NAMESPACES = 20;
    private static final double TOMBSTONES = 0.02;
    private static final List<String> STATUSES = List.of("new", "paid", "packed", "shipped", "delivered");

    /** What some rows add up to. */
    record Sums(long rows, long ids, long amounts, long statusLengths) {
        static final String SELECT =
                "SELECT count(*), coalesce(sum(event_id), 0)::BIGINT, coalesce(sum(amount), 0)::BIGINT,"
                        + " coalesce(sum(length(status)), 0)::BIGINT";

        List<Long> asRow() {
            return List.of(rows, ids, amounts, statusLengths);
        }
    }

    /** The events from one number up to another. */
    private record Span(long from, long to) {}

    final int number;
    final Workload.Group group;
    final Workload.Format format;
    final boolean setsAside;
    final boolean hasRowStore;
    final TableName table;

    /** A probe costs what its group's load would not. So half of the tables are spared, and tell what such a table costs. */
    final boolean mayBeProbed;

    /** Its usual events a second. It changes when the heat moves. */
    volatile double rate;

    /** Whether a fault holds it up for now. */
    volatile boolean isStruck;

    volatile boolean isDeleted;

    /** The last one that was added. No event has a value for it. */
    volatile @Nullable String addedColumn;

    private final long seed;
    private final List<Span> floods = new CopyOnWriteArrayList<>();
    private final AtomicLongArray acknowledged;
    private volatile long sent;
    private volatile long lastSentNanos;

    /** @param place in its group */
    Topic(long seed, int number, Workload.Group group, int place, double rate) {
        this.seed = Mix.of(Mix.of(seed) + number);
        this.number = number;
        this.group = group;
        this.rate = rate;
        this.format = group.formats.get(place % group.formats.size());
        this.setsAside = isAmong(group.setAsideShare, place, 0);
        this.hasRowStore = isAmong(group.rowStoreShare, place, 1);
        this.mayBeProbed = isAmong(0.5, place, 3);
        this.table = TableName.parse("team%s.%s_%s".formatted(number % NAMESPACES, group.name, place));
        this.acknowledged = new AtomicLongArray(group.partitions);
    }

    static List<Topic> allOf(Workload workload) {
        List<Topic> all = new ArrayList<>();
        for (Workload.Group group : workload.groups) {
            double[] rates = group.rates();
            for (int place = 0; place < group.count; place++) {
                all.add(new Topic(workload.seed, all.size(), group, place, rates[place]));
            }
        }
        return List.copyOf(all);
    }

    /** Also the name of its folder in the bucket. */
    String name() {
        return "t" + number;
    }

    int lanes() {
        return group.partitions;
    }

    boolean isKeyed() {
        return group.keys > 0;
    }

    int laneOf(long event) {
        return (int) (event % lanes());
    }

    long offsetOf(long event) {
        return event / lanes();
    }

    /** A few accounts have most events. Each keeps to one lane. */
    long accountOf(long event) {
        double inALane = Math.max(1.0, (isKeyed() ? group.keys : 100_000) / (double) lanes());
        long rank = (long) Math.pow(inALane + 1, Mix.fraction(~(seed + event)));
        return rank * MOST_LANES + laneOf(event);
    }

    long amountOf(long event) {
        return (Mix.of(seed + event) >>> 20) % 100_000;
    }

    String statusOf(long event) {
        return STATUSES.get((int) ((Mix.of(seed + event) >>> 1) % STATUSES.size()));
    }

    String remarkOf(long event, int column) {
        return "remark " + (Mix.of(seed + event * 1009 + column) >>> 1) % (long) Math.pow(10, 1 + column % 7);
    }

    /** Whether it is garbage, which the table sets aside. */
    boolean isBad(long event) {
        if (!setsAside) {
            return false;
        }
        for (Span flood : floods) {
            if (event >= flood.from() && event < flood.to()) {
                return true;
            }
        }
        return Mix.fraction(Mix.of(seed) + event) < group.badShare;
    }

    boolean isTombstone(long event) {
        return isKeyed() && Mix.fraction(Mix.of(~seed) + event) < TOMBSTONES;
    }

    /** Gives the next event its number. The caller holds this topic's lock until it has sent that, so that offsets follow numbers. */
    synchronized long next() {
        long event = sent;
        sent = event + 1;
        lastSentNanos = System.nanoTime();
        return event;
    }

    /** So many of the next events are garbage. */
    synchronized void flood(long events) {
        floods.add(new Span(sent, sent + events));
    }

    long sent() {
        return sent;
    }

    Duration silence() {
        return Crew.since(lastSentNanos);
    }

    void acknowledge(long event) {
        acknowledged.set(laneOf(event), offsetOf(event) + 1);
    }

    LaneVector acknowledged() {
        return LaneVector.of(
                IntStream.range(0, lanes()).mapToLong(acknowledged::get).toArray());
    }

    /** The rows that a table with these ends has, of the events from a number on. */
    Sums sums(long fromEvent, LaneVector ends) {
        long rows = 0;
        long ids = 0;
        long amounts = 0;
        long statusLengths = 0;
        Set<Long> settled = new HashSet<>();
        for (int lane = 0; lane < lanes(); lane++) {
            for (long event = (ends.get(lane) - 1) * lanes() + lane; event >= fromEvent; event -= lanes()) {
                if (!isBad(event) && (!isKeyed() || settled.add(accountOf(event))) && !isTombstone(event)) {
                    rows++;
                    ids += event;
                    amounts += amountOf(event);
                    statusLengths += statusOf(event).length();
                }
            }
        }
        return new Sums(rows, ids, amounts, statusLengths);
    }

    /** Spreads a share evenly over the ranks. Different traits go by different irrational steps, so that they mix with each other and the formats. */
    private static boolean isAmong(double share, int place, int trait) {
        return (place * Math.sqrt(2 + trait * 3)) % 1 < share;
    }
}
