package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Use;
import io.fedcat.catalog.collections.Intact;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/** The tables by name. A dropped table leaves a tombstone, which leads to its history, until the horizon passes it. */
public final class Tables {
    public static final Tables EMPTY =
            new Tables(CatalogId.NONE, LiveTables.NONE, Tombstones.NONE, Departures.NONE, 0, TableCharges.NONE);

    /** The lowest of all identifiers. */
    private static final String FIRST_NAME = "A";

    private static final String LAST_NAME = "z".repeat(Limits.NAME_LENGTH);

    private final CatalogId catalogId;
    private final LiveTables live;
    private final Tombstones dropped;
    private final Departures departures;
    private final long lastId;
    private final TableCharges charges;

    private Tables(
            CatalogId catalogId,
            LiveTables live,
            Tombstones dropped,
            Departures departures,
            long lastId,
            TableCharges charges) {
        this.catalogId = catalogId;
        this.live = live;

        this.dropped = dropped;
        this.departures = departures;
        this.lastId = lastId;
        this.charges = charges;
    }

    /** The id that every table of this catalog is created with. */
    public CatalogId catalogId() {
        return catalogId;
    }

    /** Gives the catalog an id, unless it has one. */
    public Tables identified(CatalogId id) {
        return catalogId.equals(CatalogId.NONE) ? new Tables(id, live, dropped, departures, lastId, charges) : this;
    }

    /** A packed table is unpacked anew for each call. */
    public @Nullable TableState find(TableName name) {
        KeptTable found = live.byName().get(name);
        return found == null ? null : found.unpacked();
    }

    /** Likewise, without what only the rules need. */
    public @Nullable Table findTable(TableName name) {
        KeptTable found = live.byName().get(name);
        return found == null ? null : found.table();
    }

    /** Those of these that exist, in their order. It is quicker than asking for each. */
    public Stream<Table> findAll(List<TableName> names) {
        return live.byName().getAll(names).stream().map(KeptTable::table);
    }

    /** Those of these that exist and are not packed, perhaps as of earlier publishes. It is quicker than asking for each. */
    public List<Table> unpackedAmong(List<TableName> names) {
        List<KeptTable> found = live.byName().getAll(names);
        found.replaceAll(KeptTable::beforePublishes);
        List<Table> tables = new ArrayList<>(found.size());
        for (int i = 0; i < found.size(); i++) {
            if (found.get(i) instanceof UnpackedTable table) {
                tables.add(table.unchecked());
            }
        }
        return tables;
    }

    /** Reads what publishes to these tables will, passes on those that they need whole, and gives a number without meaning. */
    public long prefetchEnds(List<TableName> names, Consumer<TableName> whole) {
        List<KeptTable> found = live.byName().getAll(names);
        long sum = 0;
        for (int i = 0; i < found.size(); i++) {
            if (found.get(i) instanceof PublishedTable table) {
                sum += table.start().size() + table.end().size();
            } else if (found.get(i) instanceof UnpackedTable table) {
                whole.accept(table.name());
            }
        }
        for (int i = 0; i < found.size(); i++) {
            sum += found.get(i) instanceof PublishedTable table
                    ? table.end().get(table.end().size() - 1)
                    : 0;
        }
        return sum;
    }

    /** Null if a publish to that source, at that version, needs the whole table. */
    public @Nullable PublishedTable findToPublish(TableName name, String source, long version) {
        KeptTable found = live.byName().get(name);
        return found == null ? null : PublishedTable.of(found, source, version);
    }

    /** A log's ends and revisions are charged nothing. */
    public Tables published(PublishedTable table) {
        return with(live.with(table));
    }

    public @Nullable FoundTable lookUp(TableName name) {
        return live.byName().get(name);
    }

    /** Reads what cuts of these tables will, and gives a number without meaning. */
    public long prefetchCuts(List<TableName> names) {
        List<KeptTable> found = live.byName().getAll(names);
        long sum = 0;
        for (int i = 0; i < found.size(); i++) {
            KeptTable base = found.get(i).beforePublishes();
            sum += base instanceof PackedTable packed ? packed.prefetch() : base.changedAt();
        }
        for (int i = 0; i < found.size(); i++) {
            sum += found.get(i) instanceof PublishedTable table
                    ? table.bounds().start().get(0) + table.end().get(0)
                    : 0;
        }
        return sum;
    }

    /** It is 0 if no table has that name. */
    public long idOf(TableName name) {
        KeptTable found = live.byName().get(name);
        return found == null ? 0 : found.id();
    }

    /** Visits the tables whose last change came after a version, in no useful order. It unpacks no other. */
    public void forEachChangedAfter(long version, Consumer<Table> visitor) {
        live.forEachChangedAfter(version, table -> visitor.accept(table.table()));
    }

    public List<TableName> unpackedNames() {
        List<TableName> names = new ArrayList<>();
        live.byName().forEach((name, table) -> {
            if (!table.isPacked()) {
                names.add(name);
            }
        });
        return names;
    }

    /** The names of the tables that have a log of this identity, and rarely of others. */
    public Set<TableName> perhapsWithLog(String identity) {
        return live.logUsers().perhapsOf(identity);
    }

    public TableState get(TableName name) {
        return live.get(name).unpacked();
    }

    /** Likewise, without what only the rules need. */
    public Table getTable(TableName name) {
        return live.get(name).table();
    }

    public static CatalogException unknown(TableName name) {
        return ErrorCode.UNKNOWN_TABLE.exception("expected the name of a table; found %s", name);
    }

    public int size() {
        return live.names().size();
    }

    /** The memory that schemas, sources, lanes, tombstones and departed sources take. */
    public Use definitions(String namespace) {
        return charges.definitions()
                .useBy(namespace)
                .plus(dropped.charges().useBy(namespace))
                .plus(departures.charges().useBy(namespace));
    }

    /** The total of {@link #definitions}, which is cheaper than any share. */
    public long allDefinitions() {
        return charges.definitions().total()
                + dropped.charges().total()
                + departures.charges().total();
    }

    /** Whether it is plain that no namespace's {@link #definitions} differ from those of the others. */
    @SuppressWarnings("ReferenceEquality") // Shares stay the same instance until they change.
    public boolean hasDefinitionsOf(Tables others) {
        return charges.definitions() == others.charges.definitions()
                && dropped == others.dropped
                && departures == others.departures;
    }

    public long allWorkingState() {
        return charges.workingState().total();
    }

    /** The memory that publishes, corrections and hand-offs have left behind. */
    public Use workingState(String namespace) {
        return charges.workingState().useBy(namespace);
    }

    /** What one table adds to {@link #definitions}. It reads the whole table. */
    public long definitionsOf(TableName name, FormatLevel level) {
        return chargesOf(name, level).definitions().total() + departures.bytesOf(name);
    }

    /** What one table adds to {@link #workingState}. It reads the whole table. */
    public long workingStateOf(TableName name, FormatLevel level) {
        return chargesOf(name, level).workingState().total();
    }

    private TableCharges chargesOf(TableName name, FormatLevel level) {
        return TableCharges.NONE.changed(name.namespace(), null, find(name), level);
    }

    /** Those that have tables. */
    public Set<String> namespaces() {
        return charges.definitions().byNamespace().keySet();
    }

    /** The highest id that a table has had. */
    public long lastId() {
        return lastId;
    }

    /** Whether a table has this name, or had it at a version that is still known. */
    public boolean hasHistory(TableName name) {
        return idOf(name) != 0 || dropped.versionOf(name).isPresent();
    }

    /** The version of the last commit to a table of this name, whether it is live or dropped. */
    public long lastChange(TableName name) {
        KeptTable found = live.byName().get(name);
        if (found != null) {
            return found.changedAt();
        }
        return dropped.versionOf(name).orElseThrow(() -> unknown(name));
    }

    /**
     * The version that the history of a new table continues from. Without a tombstone, that is the newest forgotten
     * drop of any name: it may have been this one's, so a watcher from before it must not be told that it missed nothing.
     */
    public long lastChangeOfFree(TableName name) {
        return dropped.versionOf(name).orElse(dropped.lastForgotten());
    }

    /** The names that follow {@code after}, in order. */
    public Stream<TableName> list(@Nullable String namespace, @Nullable TableName after) {
        TreePSet<TableName> rest = after == null ? live.names() : from(live.names(), after, false);
        if (namespace != null) {
            rest = from(rest, new TableName(namespace, FIRST_NAME), true);
        }
        return rest.stream()
                .map(Intact::key)
                .takeWhile(name -> namespace == null || name.namespace().equals(namespace));
    }

    /** A damaged name that hid others would seem to be the last before them. */
    private static TreePSet<TableName> from(TreePSet<TableName> names, TableName start, boolean inclusive) {
        Intact.key(inclusive ? names.lower(start) : names.floor(start));
        return names.tailSet(start, inclusive);
    }

    /** The first wanted name of each namespace that follows that of {@code after}, in order. */
    public Stream<TableName> onePerNamespace(@Nullable TableName after, Predicate<TableName> wanted) {
        return Stream.iterate(
                        firstBeyond(after, wanted),
                        Optional::isPresent,
                        last -> firstBeyond(last.orElseThrow(), wanted))
                .map(Optional::orElseThrow);
    }

    private Optional<TableName> firstBeyond(@Nullable TableName neighbour, Predicate<TableName> wanted) {
        return list(null, neighbour == null ? null : new TableName(neighbour.namespace(), LAST_NAME))
                .filter(wanted)
                .findFirst();
    }

    /**
     * @param before as {@link #find} gave it, and so null if the commit creates the table
     * @param after null if it drops the table
     */
    public Tables changed(
            TableName name, @Nullable TableState before, @Nullable TableState after, long version, FormatLevel level) {
        return new Tables(
                catalogId,
                live.changed(name, before, after, level),
                after == null ? dropped.plus(name, version) : before == null ? dropped.minus(name) : dropped,
                departures,
                after == null ? lastId : Math.max(lastId, after.id()),
                charges.changed(name.namespace(), before, after, level));
    }

    public Departures departures() {
        return departures;
    }

    public Tables with(Departures more) {
        return new Tables(catalogId, live, dropped, more, lastId, charges);
    }

    /** The tables with which a restored catalog begins at this version. New ones get higher ids. */
    public Tables restoredAt(long version) {
        List<KeptTable> restored = live.names().stream()
                .map(this::get)
                .map(state -> state.with(state.tally().afterRestore(version, state.table())))
                .map(state -> PackedTable.ifSmall(state, FormatLevel.NEWEST))
                .toList();
        return new Tables(catalogId, LiveTables.of(restored, Tables::inTurn), dropped, departures, version, charges);
    }

    /** Charges the tables as a higher level does. That differs only for those with detached logs, which are never packed. */
    public Tables raised(FormatLevel from, FormatLevel to) {
        TableCharges raised = charges;
        for (TableName name : unpackedNames()) {
            TableState table = get(name);
            raised = table.intake().detached().isEmpty() ? raised : raised.raised(table, from, to);
        }
        return new Tables(catalogId, live, dropped, departures, lastId, raised);
    }

    /** Packs a few of the tables that have not changed since that version. */
    public Tables packingIdle(long version, FormatLevel level) {
        return new Tables(catalogId, live.packingIdle(version, level), dropped, departures, lastId, charges);
    }

    public Tables forgetOld(
            long formerHorizon, long horizon, long clockMs, boolean collectionPaused, FormatLevel level) {
        Departures passed = departures.passed(formerHorizon, horizon, clockMs);
        return new Tables(
                catalogId,
                live,
                dropped.forgetBelow(horizon),
                collectionPaused ? passed : passed.forgetOld(horizon, clockMs, level),
                lastId,
                charges);
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(catalogId.bits()).number(lastId);
        out.items(live.names(), (item, name) -> {
            KeptTable table = live.get(name).whole();
            if (table instanceof PackedTable packed) {
                packed.write(item);
            } else {
                table.unpacked().write(item);
            }
        });
        dropped.write(out);
        departures.write(out);
    }

    public static Tables read(FrameReader in) throws IOException {
        ByteReader head = in.item();
        CatalogId catalogId = new CatalogId(head.number());
        long lastId = head.number();
        List<KeptTable> tables = new ArrayList<>();
        TableCharges charges = TableCharges.NONE;
        for (long left = in.item().number(); left > 0; left--) {
            TableState state = TableState.read(in.item());
            charges = charges.changed(state.name().namespace(), null, state, in.level());
            tables.add(PackedTable.ifSmall(state, in.level().max(FormatLevel.OLDEST)));
        }
        return new Tables(
                catalogId,
                LiveTables.of(tables, Tables::inTurn),
                Tombstones.read(in),
                Departures.read(in),
                lastId,
                charges);
    }

    /** Refuses what {@link #read} and {@link #verify} would, but keeps nothing. It gives the number of tables. */
    public static int check(FrameReader in) throws IOException {
        ByteReader head = in.item();
        Tables none = new Tables(
                new CatalogId(head.number()),
                LiveTables.NONE,
                Tombstones.NONE,
                Departures.NONE,
                head.number(),
                TableCharges.NONE);
        int count = in.item().upTo(Integer.MAX_VALUE);
        TableName last = null;
        for (int i = 0; i < count; i++) {
            TableState state = TableState.read(in.item());
            none.verify(state);
            BrokenInvariant.unless(last == null || last.compareTo(state.name()) < 0, "names in order", state.name());
            last = state.name();
        }
        var unusedDropped = Tombstones.read(in);
        var unusedDepartures = Departures.read(in);
        return count;
    }

    LiveTables live() {
        return live;
    }

    Tables with(LiveTables tables) {
        return new Tables(catalogId, tables, dropped, departures, lastId, charges);
    }

    /** The charges are among it, since finding them again would unpack every table. */
    void writeAllButLive(FrameWriter out) throws IOException {
        out.item().number(catalogId.bits()).number(lastId);
        dropped.write(out);
        departures.write(out);
        charges.write(out);
    }

    static Tables readAllButLive(FrameReader in) throws IOException {
        ByteReader head = in.item();
        CatalogId catalogId = new CatalogId(head.number());
        long lastId = head.number();
        return new Tables(
                catalogId, LiveTables.NONE, Tombstones.read(in), Departures.read(in), lastId, TableCharges.read(in));
    }

    /** Checks what {@link #read} does not. It looks at every column and lane of the table. */
    public void verify(TableState state) {
        state.verify();
        BrokenInvariant.unless(state.table().id() <= lastId, "an id that was issued", state.name());
    }

    public Collection<TableName> names() {
        return live.names();
    }

    private static void inTurn(List<Runnable> tasks) {
        tasks.forEach(Runnable::run);
    }
}
