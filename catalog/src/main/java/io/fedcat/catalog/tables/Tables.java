package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Use;
import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.collections.InOrder;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/** The tables by name. A dropped table leaves a tombstone, which leads to its history, until the horizon passes it. */
public final class Tables {
    public static final Tables EMPTY = new Tables(
            CatalogId.NONE, HashTrie.empty(), TreePSet.empty(), Tombstones.NONE, Departures.NONE, 0, TableCharges.NONE);

    /** The lowest of all identifiers. */
    private static final String FIRST_NAME = "A";

    private final CatalogId catalogId;
    private final HashTrie<TableName, TableState> live;
    private final TreePSet<TableName> names;
    private final Tombstones dropped;
    private final Departures departures;
    private final long lastId;
    private final TableCharges charges;

    private Tables(
            CatalogId catalogId,
            HashTrie<TableName, TableState> live,
            TreePSet<TableName> names,
            Tombstones dropped,
            Departures departures,
            long lastId,
            TableCharges charges) {
        this.catalogId = catalogId;
        this.live = live;
        this.names = names;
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
        return catalogId.equals(CatalogId.NONE)
                ? new Tables(id, live, names, dropped, departures, lastId, charges)
                : this;
    }

    public @Nullable TableState find(TableName name) {
        return live.get(name);
    }

    public TableState get(TableName name) {
        TableState found = live.get(name);
        if (found == null) {
            throw unknown(name);
        }
        return found;
    }

    public static CatalogException unknown(TableName name) {
        return ErrorCode.UNKNOWN_TABLE.exception("expected the name of a table; found %s", name);
    }

    public int size() {
        return names.size();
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
    public long definitionsOf(TableName name) {
        return chargesOf(name).definitions().total() + departures.bytesOf(name);
    }

    /** What one table adds to {@link #workingState}. It reads the whole table. */
    public long workingStateOf(TableName name) {
        return chargesOf(name).workingState().total();
    }

    private TableCharges chargesOf(TableName name) {
        return TableCharges.NONE.changed(name.namespace(), null, live.get(name));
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
        return live.get(name) != null || dropped.versionOf(name).isPresent();
    }

    /** The version of the last commit to a table of this name, whether it is live or dropped. */
    public long lastChange(TableName name) {
        TableState found = live.get(name);
        if (found != null) {
            return found.table().changedAt();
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

    /** The tables whose names follow {@code after}, in order. */
    public Stream<Table> list(@Nullable String namespace, @Nullable TableName after) {
        TreePSet<TableName> rest = after == null ? names : names.tailSet(after, false);
        if (namespace != null) {
            rest = rest.tailSet(new TableName(namespace, FIRST_NAME), true);
        }
        return rest.stream()
                .map(name -> get(name).table())
                .takeWhile(
                        table -> namespace == null || table.name().namespace().equals(namespace));
    }

    public Tables changed(TableState state) {
        TableName name = state.table().name();
        return new Tables(
                catalogId,
                live.plus(name, state),
                names,
                dropped,
                departures,
                Math.max(lastId, state.table().id()),
                charges.changed(name.namespace(), live.get(name), state));
    }

    public Tables created(TableState state) {
        TableName name = state.table().name();
        return new Tables(catalogId, live, names.plus(name), dropped.minus(name), departures, lastId, charges)
                .changed(state);
    }

    public Tables dropped(TableName name, long version) {
        return new Tables(
                catalogId,
                live.minus(name),
                names.minus(name),
                dropped.plus(name, version),
                departures,
                lastId,
                charges.changed(name.namespace(), live.get(name), null));
    }

    public Departures departures() {
        return departures;
    }

    public Tables with(Departures more) {
        return new Tables(catalogId, live, names, dropped, more, lastId, charges);
    }

    /** The tables with which a restored catalog begins at this version. New ones get higher ids. */
    public Tables restoredAt(long version) {
        List<TableState> states = names.stream()
                .map(this::get)
                .map(state -> state.with(state.tally().afterRestore(version, state.table())))
                .toList();
        return new Tables(catalogId, byName(states), names, dropped, departures, version, charges);
    }

    public Tables forgetOld(long formerHorizon, long horizon, long clockMs, boolean collectionPaused) {
        Departures passed = departures.passed(formerHorizon, horizon, clockMs);
        return new Tables(
                catalogId,
                live,
                names,
                dropped.forgetBelow(horizon),
                collectionPaused ? passed : passed.forgetOld(horizon, clockMs),
                lastId,
                charges);
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(catalogId.bits()).number(lastId);
        out.items(names, (item, name) -> get(name).write(item));
        dropped.write(out);
        departures.write(out);
    }

    public static Tables read(FrameReader in) throws IOException {
        ByteReader head = in.item();
        CatalogId catalogId = new CatalogId(head.number());
        long lastId = head.number();
        List<TableState> states = in.items(TableState::read);
        List<TableName> names = new ArrayList<>(states.size());
        TableCharges charges = TableCharges.NONE;
        for (TableState state : states) {
            names.add(state.table().name());
            charges = charges.changed(state.table().name().namespace(), null, state);
        }
        return new Tables(
                catalogId,
                byName(states),
                InOrder.treeOf(names, Comparator.naturalOrder()),
                Tombstones.read(in),
                Departures.read(in),
                lastId,
                charges);
    }

    private static HashTrie<TableName, TableState> byName(List<TableState> states) {
        HashTrie.Editor<TableName, TableState> live = EMPTY.live.edit();
        states.forEach(state -> live.set(state.table().name(), state));
        return live.build();
    }

    /** Checks what {@link #read} does not. It looks at every column and lane of the table. */
    public void verify(TableName name) {
        TableState state = get(name);
        state.verify();
        BrokenInvariant.unless(state.table().id() <= lastId, "an id that was issued", name);
    }

    public Collection<TableName> names() {
        return names;
    }
}
