package io.fedcat.stores.hold;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * How the tables that share a log agree, without a lock, on what may be trimmed.
 *
 * <p>A table posts its <b>hold</b> and then reads the <b>floor</b>. A collector posts the floor that it means to trim
 * to, and then reads the holds. However they interleave, one of the two sees the other: the collector spares the
 * records, or the table learns that it must not publish them.
 *
 * <p>Nothing is trimmed unless the same reading of the holds shows a {@link TrimPermit}.
 */
public final class Holds {
    /** Begins the name of a note that a table reads a copy of the log. */
    static final String ELSEWHERE = Board.PLACES_PREFIX + "elsewhere-";

    private final Notes notes;
    private final Roster roster;
    private final Readers readers;
    private final TrimPermit permit;
    private final CatalogId catalogId;

    /** For a log that can keep no note among its records. */
    public Holds(Board board, Board roster, CatalogId catalogId) {
        this(board, roster, Optional.empty(), catalogId);
    }

    /**
     * @param roster a second board, which is not lost together with the first. See {@link Roster}.
     * @param withRecords a third. See {@link Readers}.
     * @param catalogId of the catalog whose tables take and move holds through this object. Every catalog's holds are heeded.
     */
    public Holds(Board board, Board roster, Optional<Board> withRecords, CatalogId catalogId) {
        this.notes = new Notes(board);
        this.roster = new Roster(roster);
        this.readers = new Readers(withRecords, "", notes, this.roster);
        this.permit = new TrimPermit(board);
        this.catalogId = catalogId;
    }

    public Floors floors() {
        return new Floors(notes);
    }

    public KeepMarks keepMarks() {
        return new KeepMarks(notes, roster, catalogId);
    }

    Doubts doubts() {
        return new Doubts(notes, roster, readers, catalogId);
    }

    Readers readersOn(Board board, String prefix) {
        return new Readers(Optional.of(board), prefix, notes, roster);
    }

    Notes notes() {
        return notes;
    }

    /**
     * Gives a table a hold on everything, unless it has one already.
     *
     * @param schemaId one under which the table has the log, so that no retention from before it can let the hold go
     * @return for each lane, the position below which a collector may have trimmed, or may be about to
     */
    public LaneVector take(TableName table, long schemaId, int lanes) {
        callRoll(table, schemaId);
        roster.enter(new Roster.Entry(catalogId, table, schemaId), schemaId);
        notes.remove(notes.read(name -> name.startsWith(ELSEWHERE), note -> note.isOf(catalogId, table))
                .keySet());
        if (notes.read(note -> note.isOf(catalogId, table) && note.version() >= schemaId)
                .isEmpty()) {
            notes.post(Note.of(catalogId, table, schemaId, LaneVector.EMPTY));
        }
        readers.update(any -> true);
        return floors().floor(lanes);
    }

    /** It must come before a table writes about itself on either board. */
    private void callRoll(TableName table, long version) {
        // A log that was being trimmed before there were permits goes on being trimmed.
        permit.grantIf(TrimPermit::isImpliedBy);
        RollCall roll = new RollCall(notes, roster);
        roll.carryLossOver(
                new Roster.Entry(catalogId, table, version), () -> keepMarks().keepAll(table, version));
        roll.noteAbsentees(catalogId, table);
        roll.enterHolders(catalogId, table);
    }

    /**
     * Lets collectors trim the log, until its holds are lost. It also ends the keep mark for an earlier loss.
     *
     * @param areAll is asked whether these are all the tables, of any catalog, that read the log
     * @return whether they are
     */
    public boolean permitTrimming(Predicate<List<Holder>> areAll) {
        List<String> lossMarks = new ArrayList<>();
        Collection<Holder> absent = readers.forgotten().values();
        boolean granted = permit.ask(all -> {
            all.keySet().stream()
                    .filter(name -> name.startsWith(KeepMarks.LOSS_MARK))
                    .forEach(lossMarks::add);
            return areAll.test(holdersOf(Notes.among(all, Notes::isHoldOrFloor, note -> !note.isFloor())));
        });
        if (granted) {
            keepMarks().removeKeepMarks(lossMarks);
            absent.forEach(readers::removeUnlessHolding);
        }
        return granted;
    }

    /** Whether collectors may trim the log, as far as its permit goes. */
    public boolean isPermitted() {
        Map<String, byte[]> all = notes.board().read();
        return permit.isAmong(all) || TrimPermit.isImpliedBy(all.keySet());
    }

    /** See {@link io.fedcat.stores.LogStore#allReaders}. */
    public Optional<List<Holder>> allReaders() {
        Map<String, byte[]> all = notes.board().read();
        if (!permit.isAmong(all)) {
            return Optional.empty();
        }
        List<Holder> known = new ArrayList<>(readers.forgotten().values());
        known.addAll(holdersOf(Notes.among(all, Notes::isHoldOrFloor, note -> !note.isFloor())));
        roster.list().entries().forEach(entry -> known.add(new Holder(entry.catalogId(), entry.table())));
        return Optional.of(known);
    }

    /** Stops all trimming until it is {@linkplain #permitTrimming permitted} again. */
    public void withdrawPermit() {
        permit.withdraw();
    }

    /** The tables, of any catalog, that hold a record below these positions. */
    public List<Holder> holdersBelow(LaneVector start) {
        return holdersOf(notes.read(note ->
                !note.isFloor() && IntStream.range(0, start.size()).anyMatch(lane -> note.at(lane) < start.get(lane))));
    }

    public boolean isHeldBy(TableName table) {
        return isHeld((catalog, name) -> catalog.equals(catalogId) && name.equals(table));
    }

    /** Whether a table has a hold from before this version. */
    public boolean wasHeldBefore(long version, TableName table) {
        return !notes.read(note -> note.isCoveredBy(catalogId, table, version - 1))
                .isEmpty();
    }

    private static List<Holder> holdersOf(Map<String, Note> holds) {
        return holds.values().stream()
                .map(Note::holder)
                .distinct()
                .sorted(Comparator.comparing(Holder::table))
                .toList();
    }

    /**
     * Those of the catalog's sharers that have never taken a hold here, as a table does before it publishes. It gives none if the boards
     * may be copies, which could be from before that.
     */
    public List<Retention.Sharer> strangersAmong(List<Retention.Sharer> sharers) {
        Map<String, byte[]> all = notes.board().read();
        if (!permit.wasGivenInThisPlace(all)) {
            return List.of();
        }
        List<Holder> known = new ArrayList<>(readers.list().values());
        known.addAll(holdersOf(Notes.among(all, Notes::isHoldOrFloor, note -> !note.isFloor())));
        roster.list().entries().forEach(entry -> known.add(new Holder(entry.catalogId(), entry.table())));
        known.removeIf(holder -> !holder.catalogId().equals(catalogId));
        return sharers.stream()
                .filter(sharer -> known.stream().noneMatch(holder -> holder.is(sharer)))
                .toList();
    }

    /** Posts a permit for a log that can itself tell that no table has had a hold on it yet. */
    public void permitTrimmingIfNew(BooleanSupplier isNew) {
        if (isNew.getAsBoolean()) {
            permit.grantIf(names -> isNew.getAsBoolean());
        }
    }

    /**
     * For a table that is known to have had a hold. If neither board remembers it, both were lost or have gone back, and so may have
     * the holds of tables that nobody here knows. A keep mark then holds everything. It must come before the table posts its hold again.
     */
    public void keepAllIfForgotten(TableName table, long version) {
        keepAllUnlessRemembered(table, version, (catalog, name) -> catalog.equals(catalogId) && name.equals(table));
    }

    /** As {@link #keepAllIfForgotten}, for a log that is known to have had some table's hold. */
    public void keepAllIfBlank(TableName table, long version) {
        keepAllUnlessRemembered(table, version, (catalog, name) -> true);
    }

    private void keepAllUnlessRemembered(TableName table, long version, BiPredicate<CatalogId, TableName> expected) {
        if (isHeld(expected)) {
            return;
        }
        // First, since a roster that has vouched for this table may be lost before the table posts its hold.
        new RollCall(notes, roster).noteAbsentees(catalogId, table);
        if (!isRemembered(expected)) {
            keepMarks().keepAll(table, version);
        }
    }

    /** The holds are read first, since the roster hears that one ends before it does. */
    private boolean isRemembered(BiPredicate<CatalogId, TableName> expected) {
        return isHeld(expected) || roster.remembers(entry -> expected.test(entry.catalogId(), entry.table()));
    }

    private boolean isHeld(BiPredicate<CatalogId, TableName> expected) {
        return !notes.read(note -> note.table() != null && expected.test(note.catalogId(), note.table()))
                .isEmpty();
    }

    /** See {@link io.fedcat.stores.LogStore#heldFrom}. */
    public LaneVector heldFrom(TableName table, int lanes, long takenBy) {
        return Note.lowest(
                notes.read(hold -> hold.isOf(catalogId, table)
                                && (hold.version() <= takenBy || hold.start().size() > 0))
                        .values(),
                lanes);
    }

    /**
     * Moves a table's hold to what a retention needs.
     *
     * @param version of the retention
     * @param published the table's bounds, which the log has just been checked against
     */
    public void move(TableName table, long version, LaneVector start, LaneBounds published) {
        callRoll(table, version);
        roster.enter(new Roster.Entry(catalogId, table, version), 0);
        notes.replace(
                notes.read(note -> note.isCoveredBy(catalogId, table, version)),
                new Note(catalogId, table, version, start, published.end(), published.revision()));
        readers.update(any -> true);
    }

    /** For each lane, the position below which a collector that has moved its hold to {@code start} may now trim. */
    public LaneVector trimmable(LaneVector start) {
        return trimmable(start, (lane, position) -> 0);
    }

    /** As {@link #trimmable(LaneVector)}, for a log that may not carry a floor out at once. See {@link Floors#lowerOutdatedFloors}. */
    public LaneVector trimmable(LaneVector start, Floors.Marker marker) {
        LaneVector unheld = unheld(start);
        floors().raiseTo(unheld, marker);
        // A table that came too early to see that floor has posted its hold by now.
        return unheld(unheld);
    }

    /**
     * As {@link #release}, for a table that reads a copy of this log. The catalog goes on listing it as a sharer, by the log's identity.
     *
     * @param places see {@link Retention.Sharer#placeDigest}. It needs no hold only while it is at one of them, since it may come back.
     */
    public void releaseForACopy(TableName table, long version, List<String> places) {
        places.forEach(
                place -> notes.post(ELSEWHERE + place + "-", Note.of(catalogId, table, version, LaneVector.EMPTY)));
        release(table, version);
    }

    /** Ends a table's holds up to {@code version}, once the horizon has passed every use of the log until then. */
    public void release(TableName table, long version) {
        try {
            noteLeaving(table, version);
            notes.remove(notes.read(
                            name -> Notes.isHoldOrFloor(name) || name.startsWith(RollCall.AWAITED),
                            note -> note.isCoveredBy(catalogId, table, version))
                    .keySet());
            readers.removeUnlessHolding(new Holder(catalogId, table));
        } finally {
            // Also if the board is lost, or its successor would wait for this hold for ever.
            roster.remove(catalogId, table, version);
        }
    }

    private void noteLeaving(TableName table, long version) {
        try {
            // On boards that were lost, the note would hide that.
            if (isRemembered((catalog, name) -> catalog.equals(catalogId) && name.equals(table))) {
                callRoll(table, version);
                roster.noteLeaving(new Roster.Entry(catalogId, table, version));
            }
        } catch (StoreException perhapsFull) {
            // A full log must still be freed. Without the note, a later table may at worst keep too much.
        }
    }

    private LaneVector unheld(LaneVector limit) {
        Map<String, byte[]> all = notes.board().read();
        if (!permit.isAmong(all)) {
            return LaneVector.zeros(limit.size());
        }
        Collection<Note> holds = Notes.among(
                        all,
                        name -> Notes.isHoldOrFloor(name) || name.startsWith(KeepMarks.KEEP_MARK),
                        note -> !note.isFloor())
                .values();
        return LaneVector.of(IntStream.range(0, limit.size())
                .mapToLong(
                        lane -> holds.stream().mapToLong(hold -> hold.at(lane)).reduce(limit.get(lane), Math::min))
                .toArray());
    }
}
