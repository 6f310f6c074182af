package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.retention.Retention.Departed;
import io.fedcat.model.retention.Retention.Shown;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.VectorDelta;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The sources that were detached, or dropped with their table. They outlast the history, because only once the horizon
 * has passed may a collector free them. They are forgotten a week after that, but from format level 15 on only once a collector has reported them as freed.
 */
public final class Departures {
    private static final Comparator<Entry> BY_AGE = Comparator.comparingLong(Entry::version)
            .thenComparing(Entry::table)
            .thenComparing(entry -> entry.source().source());

    public static final Departures NONE = new Departures(
            TreePSet.empty(Comparator.comparing(Entry::table)
                    .thenComparingLong(Entry::version)
                    .thenComparing(entry -> entry.source().source())),
            TreePSet.empty(BY_AGE),
            TreePSet.empty(BY_AGE),
            TreePSet.empty(Comparator.comparing((Entry entry) -> entry.table().namespace())
                    .thenComparingLong(Entry::version)
                    .thenComparing(Entry::table)
                    .thenComparing(entry -> entry.source().source())),
            NameCounts.NONE,
            Shares.NONE,
            Shares.NONE);

    /** It is less than a live source is charged, so that dropping and detaching never raise a use, and are never refused. */
    private static final long ENTRY_BYTES = 500;

    /** The lowest of all identifiers. */
    private static final String FIRST_NAME = "A";

    private final TreePSet<Entry> byName;
    private final TreePSet<Entry> byAge;
    private final TreePSet<Entry> freedByAge;
    private final TreePSet<Entry> byNamespaceAndAge;
    private final NameCounts countsByName;
    private final Shares counts;
    private final Shares charges;

    /** Tells whether a source that departed from a table at a version, and is spared until a time, may be freed now. */
    public interface Freeable {
        boolean test(TableName table, long version, long fromMs);
    }

    /** @param clockMs from when it may be freed, if the horizon has passed it. Its week begins then. */
    private record Entry(TableName table, long clockMs, Departed source, long checksum) {
        Entry(TableName table, long clockMs, Departed source) {
            this(table, clockMs, source, sumOf(table, clockMs, source));
        }

        private static long sumOf(TableName table, long clockMs, Departed source) {
            long numbers =
                    clockMs ^ source.version() ^ source.lastToken() ^ source.tableId() ^ (source.freed() ? 1 : 0);
            Shown shown = source.shown();
            long sum = shown == null ? numbers : numbers ^ shown.token() ^ shown.manifestRows();
            sum = MemorySum.add(MemorySum.add(sum, table.namespace()), table.name());
            return MemorySum.add(MemorySum.add(sum, source.source()), source.location());
        }

        /** A collector deletes what is at its location. */
        Entry intact() {
            MemorySum.require(checksum, sumOf(table, clockMs, source), "a departed source");
            return this;
        }

        long version() {
            return source.version();
        }

        boolean is(Freeable freeable) {
            return freeable.test(intact().table, version(), clockMs);
        }

        Entry from(long newClockMs) {
            return new Entry(intact().table, newClockMs, source);
        }

        long bytes() {
            Shown shown = source.shown();
            return ENTRY_BYTES
                    + (shown == null ? 0 : (long) Long.BYTES * shown.start().size())
                    + Shares.bytesOf(source.source())
                    + Shares.bytesOf(source.location());
        }
    }

    private Departures(
            TreePSet<Entry> byName,
            TreePSet<Entry> byAge,
            TreePSet<Entry> freedByAge,
            TreePSet<Entry> byNamespaceAndAge,
            NameCounts countsByName,
            Shares counts,
            Shares charges) {
        this.byName = byName;
        this.byAge = byAge;
        this.freedByAge = freedByAge;
        this.byNamespaceAndAge = byNamespaceAndAge;
        this.countsByName = countsByName;
        this.counts = counts;
        this.charges = charges;
    }

    Shares charges() {
        return charges;
    }

    /** What those of one name are charged. */
    long bytesOf(TableName name) {
        return entriesOf(name).stream().mapToLong(Entry::bytes).sum();
    }

    public boolean has(TableName name) {
        return countsByName.of(name) > 0;
    }

    /** Those of one name that may be freed, or have been, oldest first. */
    public List<Departed> of(TableName name, Freeable freeable) {
        return entriesOf(name).stream()
                .filter(entry -> entry.is(freeable))
                .map(Entry::source)
                .toList();
    }

    /** The names, of one namespace or of all, that have a source which waits for a collector. */
    public List<TableList.Dropped> waiting(@Nullable String namespace, Freeable freeable) {
        Map<TableName, TableList.Dropped> found = new LinkedHashMap<>();
        for (Entry entry :
                namespace == null ? byName : byName.tailSet(bound(new TableName(namespace, FIRST_NAME), 0), true)) {
            if (namespace != null && !entry.table().namespace().equals(namespace)) {
                break;
            }
            if (!entry.source().freed() && entry.is(freeable)) {
                found.put(entry.table(), new TableList.Dropped(entry.table(), entry.version()));
            }
        }
        return List.copyOf(found.values());
    }

    /** The source stays listed, so that its table's name is still known to a collector that comes later. */
    public Departures freed(ForgetDeparture request, Freeable freeable) {
        List<Entry> named = entriesOf(request.table()).stream()
                .filter(entry -> entry.version() == request.version()
                        && entry.source().source().equals(request.source())
                        && entry.is(freeable))
                .toList();
        return changing(
                named,
                entry ->
                        new Entry(entry.table(), entry.clockMs(), entry.source().asFreed()));
    }

    /**
     * Those that the horizon has not passed are spared for as long as a pin shows them.
     *
     * @param expiries for each pinned version, when the last pin of it or of an earlier one expires
     */
    public Departures sparedUntil(long horizon, NavigableMap<Long, Long> expiries) {
        return changing(byAge.tailSet(firstAt(horizon + 1), true), entry -> {
            Map.Entry<Long, Long> pinned = expiries.lowerEntry(entry.version());
            return pinned == null ? entry : entry.from(Math.max(entry.clockMs(), pinned.getValue()));
        });
    }

    /**
     * A restore moves the clock on by decades, which would end every week at once. It also moves the horizon past every source, though
     * the old catalog's cuts are to stay readable for the retention time. Those of one name wait for each other, since a collector
     * must see a store that was salvaged in order to spare the others.
     */
    public Departures afterRestore(long backupClockMs, long clockMs, long retentionMs) {
        Map<TableName, Long> waitsMs = new HashMap<>();
        byAge.forEach(entry ->
                waitsMs.merge(entry.table(), Math.max(retentionMs, entry.clockMs() - backupClockMs), Math::max));
        return changing(byAge, entry -> entry.from(clockMs + waitsMs.getOrDefault(entry.table(), retentionMs)));
    }

    /** Begins the week of those that the horizon has just passed. A pin may have held it back for longer than that. */
    Departures passed(long formerHorizon, long horizon, long clockMs) {
        return formerHorizon == horizon
                ? this
                : changing(
                        byAge.subSet(firstAt(formerHorizon + 1), firstAt(horizon + 1)),
                        entry -> entry.from(Math.max(entry.clockMs(), clockMs)));
    }

    /** Begins the week again for those that the horizon has passed, and that no collector has freed. */
    public Departures waitingAnew(long horizon, long clockMs) {
        List<Entry> waiting = byAge.headSet(firstAt(horizon + 1)).stream()
                .filter(entry -> !entry.source().freed() && entry.clockMs() < clockMs)
                .toList();
        return changing(waiting, entry -> entry.from(clockMs));
    }

    /**
     * Adds the sources that a commit took from a name.
     *
     * @param lastToken asked only if there are any, since it looks at every claim on the table
     */
    public Departures plus(
            Table before,
            @Nullable Table after,
            long version,
            LongSupplier lastToken,
            long clockMs,
            FormatLevel level) {
        Departures more = this;
        for (Source source : before.sources()) {
            if (after == null || after.id() != before.id() || !keeps(after, source)) {
                Departed departed = new Departed(
                        version,
                        lastToken.getAsLong(),
                        before.id(),
                        source.name(),
                        source.kind(),
                        source.location(),
                        Shown.by(source));
                more = more.plus(new Entry(before.name(), clockMs, departed));
                more = more.byAge.size() > Limits.departedSources(level) ? more.minus(more.firstToForget()) : more;
            }
        }
        return more;
    }

    /** Without the sources that one commit took from a name. */
    public Departures without(TableName name, long version) {
        Departures kept = this;
        for (Entry entry : byName.subSet(bound(name, version), bound(name, version + 1))) {
            kept = kept.minus(entry);
        }
        return kept;
    }

    Departures forgetOld(long horizon, long clockMs, FormatLevel level) {
        Departures kept = this;
        for (Entry entry : level.has(FormatLevel.LEVEL_15) ? freedByAge : byAge) {
            if (entry.version() > horizon || clockMs - entry.clockMs() < Limits.DEPARTED_FOR_MS) {
                break;
            }
            kept = kept.minus(entry);
        }
        return kept;
    }

    void write(FrameWriter out) throws IOException {
        out.items(
                byAge,
                (item, entry) -> write(
                        entry.intact().source(),
                        TableName.write(item, entry.table())
                                .number(entry.clockMs())
                                .number(entry.version())
                                .number(entry.source().lastToken())
                                .number(entry.source().tableId())
                                .text(entry.source().source())
                                .text(entry.source().kind().name())
                                .text(entry.source().location())));
    }

    private static void write(Departed source, ByteWriter out) {
        Shown shown = source.shown();
        out.flag(shown != null);
        if (shown != null) {
            VectorDelta.write(out.number(shown.token()).number(shown.manifestRows()), LaneVector.EMPTY, shown.start());
        }
        out.flag(source.freed());
    }

    private static Shown readShown(ByteReader in) {
        return new Shown(in.number(), in.number(), VectorDelta.read(in, LaneVector.EMPTY));
    }

    static Departures read(FrameReader in) throws IOException {
        Departures read = NONE;
        for (Entry entry : in.items(item -> new Entry(
                TableName.read(item),
                item.number(),
                new Departed(
                        item.number(),
                        item.number(),
                        item.number(),
                        item.text(),
                        SourceKind.valueOf(item.text()),
                        item.text(),
                        !item.isFormat8() && item.flag() ? readShown(item) : null,
                        !item.isFormat8() && item.flag())))) {
            read = read.plus(entry);
        }
        return read;
    }

    /** A commit changes a table's sources only once, so a source of the same name is the same source, perhaps relocated. */
    private static boolean keeps(Table table, Source source) {
        return table.find(source.name())
                .filter(kept -> kept.kind() == source.kind())
                .isPresent();
    }

    /** It sorts before every real entry of that name and version. */
    private static Entry bound(TableName name, long version) {
        return new Entry(name, 0, new Departed(version, 0, 0, "", SourceKind.LOG, ""));
    }

    private static Entry firstAt(long version) {
        return bound(new TableName(FIRST_NAME, FIRST_NAME), version);
    }

    private TreePSet<Entry> entriesOf(TableName name) {
        return byName.subSet(bound(name, 0), bound(name, Long.MAX_VALUE));
    }

    private Departures changing(Iterable<Entry> entries, UnaryOperator<Entry> change) {
        Departures changed = this;
        for (Entry entry : entries) {
            changed = changed.minus(entry).plus(change.apply(entry));
        }
        return changed;
    }

    private Departures plus(Entry entry) {
        return new Departures(
                byName.plus(entry),
                byAge.plus(entry),
                entry.source().freed() ? freedByAge.plus(entry) : freedByAge,
                byNamespaceAndAge.plus(entry),
                countsByName.plus(entry.table(), 1),
                counts.plus(entry.table().namespace(), 1),
                charges.plus(entry.table().namespace(), entry.bytes()));
    }

    /**
     * A source that is forgotten is never freed, so one tenant's drops must not push out another's, nor one table's its neighbours'. A
     * name gives way first only if it has more than one drop can leave, or else the widest table would lose its sources at once.
     */
    private Entry firstToForget() {
        String largest = counts.largest();
        TableName busiest = countsByName.highestIn(largest);
        return countsByName.of(busiest) > Limits.SOURCES_PER_TABLE
                ? entriesOf(busiest).first()
                : byNamespaceAndAge
                        .tailSet(bound(new TableName(largest, FIRST_NAME), 0), true)
                        .first();
    }

    private Departures minus(Entry entry) {
        return new Departures(
                byName.minus(entry),
                byAge.minus(entry),
                freedByAge.minus(entry),
                byNamespaceAndAge.minus(entry),
                countsByName.plus(entry.table(), -1),
                counts.plus(entry.table().namespace(), -1),
                charges.plus(entry.table().namespace(), -entry.bytes()));
    }
}
