package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the tables that share a log agree, without a lock, on what may be trimmed.
 *
 * <p>A table posts its <b>hold</b> and then reads the <b>floor</b>. A collector posts the floor that it means to trim
 * to, and then reads the holds. However they interleave, one of the two sees the other: the collector spares the
 * records, or the table learns that it must not publish them.
 *
 * <p>A restored table that finds records which its backup did not know also posts a <b>keep mark</b>: a hold that only an operator
 * ends. Those records may have values of columns that the restore has lost, which no mover copies.
 *
 * <p>Nothing is trimmed unless the same reading of the holds shows a {@link TrimPermit}.
 */
public final class Holds {
    public static final String FLOOR = "floor-";

    private static final String HOLD = "hold-";

    /** Begins the name of a hold whose writer knows of permits. */
    private static final String HOLD_SINCE_PERMITS = HOLD + "v2-";

    private static final String KEEP_MARK = "keep-";

    /** Says that a restore has looked at the log, so that a keep mark that was discarded is not posted again. */
    static final String TAKEOVER = "takeover-";

    /** Begins the name of a keep mark that a collector posts, for records that have moved and that the table does not have. */
    private static final String UNCOPIED_MARK = KEEP_MARK + "uncopied-";

    /** Begins the name of a keep mark that stands in for holds which were lost together with the roster. */
    static final String LOSS_MARK = KEEP_MARK + "lost-";

    private static final String LOSS_ADVICE = "the log's holds and its roster were both lost."
            + " First run 'fedcat publisher --once' for each table that reads the log, in every catalog";

    /** Begins the name of a note of {@link CopyProofs}. It holds nothing. */
    static final String COPIED = "copied-";

    private final Board board;
    private final Roster roster;
    private final CatalogId catalogId;

    /**
     * A hold, or the floor.
     *
     * @param catalogId absent in the floor. Tables of two catalogs may have one name, and their versions do not compare.
     * @param table absent in the floor
     * @param version a hold speaks for every use of the log by a table of that name up to this version
     * @param start by lane. One that it lacks is 0.
     * @param end with {@code revision}, how far the table had published. They tell which log the start is a position of.
     * @param revision in the floor, the log's mark of what lay just below the start, or 0
     */
    record Note(
            @Omittable CatalogId catalogId,
            @Omittable @Nullable TableName table,
            @Omittable long version,
            LaneVector start,
            @Omittable LaneVector end,
            @Omittable LaneVector revision) {
        boolean isFloor() {
            return table == null;
        }

        boolean isOf(CatalogId catalog, TableName name) {
            return catalog.equals(catalogId) && name.equals(table);
        }

        boolean isCoveredBy(CatalogId catalog, TableName name, long laterVersion) {
            return isOf(catalog, name) && version <= laterVersion;
        }

        /** @param asOf the version at which the sharer showed that. A later hold may have moved on with it. */
        boolean covers(Retention.Sharer sharer, long asOf) {
            return table != null
                    && Retention.Sharer.digestOf(sharer.identity(), table).equals(sharer.nameDigest())
                    && (version > asOf
                            || IntStream.range(0, sharer.start().size())
                                    .allMatch(lane -> at(lane) <= sharer.start().get(lane)));
        }

        long at(int lane) {
            return lane < start.size() ? start.get(lane) : 0;
        }

        long revisionOf(int lane) {
            return lane < revision.size() ? revision.get(lane) : 0;
        }
    }

    /** Gives what tells the records below a position of a lane from others in their place, or 0. */
    public interface Marker {
        long markAt(int lane, long position);
    }

    /** Tells whether a lane ends below a position, or has other records there than a {@link Marker} saw. */
    public interface LossTest {
        boolean hasLost(int lane, long position, long mark);
    }

    /**
     * @param roster a second board, which is not lost together with the first. See {@link Roster}.
     * @param catalogId of the catalog whose tables take and move holds through this object. Every catalog's holds are heeded.
     */
    public Holds(Board board, Board roster, CatalogId catalogId) {
        this.roster = new Roster(roster);
        this.catalogId = catalogId;
        this.board = board;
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
        if (read(note -> note.isOf(catalogId, table) && note.version() >= schemaId)
                .isEmpty()) {
            post(new Note(catalogId, table, schemaId, LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY));
        }
        return floor(lanes);
    }

    /** It must come before a table writes about itself on either board. */
    private void callRoll(TableName table, long version) {
        // A log that was being trimmed before there were permits goes on being trimmed.
        permitIf(names ->
                names.stream().anyMatch(name -> name.startsWith(HOLD) && !name.startsWith(HOLD_SINCE_PERMITS)));
        RollCall roll = new RollCall(this, roster);
        roll.carryLossOver(new Roster.Entry(catalogId, table, version), () -> keepAll(table, version));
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
        boolean granted = TrimPermit.ask(board, notes -> {
            notes.keySet().stream().filter(name -> name.startsWith(LOSS_MARK)).forEach(lossMarks::add);
            return areAll.test(among(notes, Holds::isHoldOrFloor, note -> !note.isFloor()).values().stream()
                    .map(hold -> new Holder(hold.catalogId(), Objects.requireNonNull(hold.table())))
                    .distinct()
                    .sorted(Comparator.comparing(Holder::table))
                    .toList());
        });
        if (granted && !lossMarks.isEmpty()) {
            removeKeepMarks(lossMarks);
        }
        return granted;
    }

    /** Posts a permit for a log that can itself tell that no table has had a hold on it yet. */
    public void permitTrimmingIfNew(BooleanSupplier isNew) {
        if (isNew.getAsBoolean()) {
            permitIf(names -> isNew.getAsBoolean());
        }
    }

    private void permitIf(Predicate<Set<String>> isWhole) {
        Set<String> names = board.read().keySet();
        if (!TrimPermit.isAmong(names) && isWhole.test(names)) {
            TrimPermit.ask(board, notes -> isWhole.test(notes.keySet()));
        }
    }

    /** Says, for people, why nothing may be trimmed, if the log has no permit. */
    public Optional<String> missingPermit(TableName table, String source) {
        return TrimPermit.isAmong(board.read().keySet())
                ? Optional.empty()
                : Optional.of(
                        ("no lane is trimmed until somebody confirms that every table that reads the log has a hold on it."
                                        + " That is needed once for a new topic, and again if the holds are lost: fedcat table trim %s %s")
                                .formatted(table, source));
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
        new RollCall(this, roster).noteAbsentees(catalogId, table);
        if (!isRemembered(expected)) {
            keepAll(table, version);
        }
    }

    private void keepAll(TableName table, long version) {
        if (!hasLossMark()) {
            post(LOSS_MARK, new Note(catalogId, table, version, LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY));
        }
    }

    /** The holds are read first, since the roster hears that one ends before it does. */
    private boolean isRemembered(BiPredicate<CatalogId, TableName> expected) {
        return isHeld(expected) || roster.remembers(entry -> expected.test(entry.catalogId(), entry.table()));
    }

    private boolean isHeld(BiPredicate<CatalogId, TableName> expected) {
        return !read(note -> note.table() != null && expected.test(note.catalogId(), note.table()))
                .isEmpty();
    }

    /** Says, for people, why nothing may be trimmed, if a table has found that both boards were lost. */
    public Optional<String> lostBoards(TableName table, String source) {
        return hasLossMark()
                ? Optional.of("no lane is trimmed, because %s. Then: fedcat table trim %s %s"
                        .formatted(LOSS_ADVICE, table, source))
                : Optional.empty();
    }

    private boolean hasLossMark() {
        return board.read().keySet().stream().anyMatch(name -> name.startsWith(LOSS_MARK));
    }

    /** For each lane, the position below which a collector may have trimmed, or may be about to. */
    public LaneVector floor(int lanes) {
        return highest(read(Note::isFloor).values(), lanes);
    }

    /** See {@link io.fedcat.stores.LogStore#heldFrom}. */
    public LaneVector heldFrom(TableName table, int lanes, long takenBy) {
        return lowest(
                read(hold -> hold.isOf(catalogId, table)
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
        replace(
                read(note -> note.isCoveredBy(catalogId, table, version)),
                new Note(catalogId, table, version, start, published.end(), published.revision()));
    }

    /**
     * Says, for people, why nothing may be trimmed, if another table's hold speaks of records that the log no longer has. After a
     * truncation its positions name new records, which that table never took. Trimming them would also hide the truncation from it.
     *
     * @param check throws a {@link MissingDataException} unless the log holds what was published
     */
    public Optional<String> outdatedHold(TableName own, Consumer<LaneBounds> check) {
        for (Note hold : read(note -> !note.isFloor() && note.revision().size() > 0 && !note.isOf(catalogId, own))
                .values()) {
            try {
                check.accept(new LaneBounds(hold.end(), hold.end(), hold.revision()));
            } catch (MissingDataException truncated) {
                return Optional.of(
                        "no lane is trimmed, because the log no longer has what %s published from it. Repair that table, as its own errors say"
                                .formatted(hold.table()));
            }
        }
        return Optional.empty();
    }

    /**
     * Says, for people, why nothing may be trimmed, if a table that the catalog knows to read the log has no hold that covers what it
     * shows. The board was then lost, or put back from an older copy, and nothing on it can tell.
     */
    public Optional<String> missingHold(Retention retention, @Nullable String identity) {
        List<Retention.Sharer> sharers = retention.sharers().stream()
                .filter(sharer -> sharer.identity().equals(identity))
                .toList();
        Collection<Note> holds = sharers.isEmpty()
                ? List.of()
                : read(note -> catalogId.equals(note.catalogId())).values();
        long missing = sharers.stream()
                .filter(sharer -> holds.stream().noneMatch(hold -> hold.covers(sharer, retention.version())))
                .count();
        return missing == 0
                ? Optional.empty()
                : Optional.of(
                        ("no lane is trimmed, because %d of the other tables that read the log have lost their holds on it."
                                        + " Run 'fedcat publisher --once' for each table that reads it, or 'fedcat backup check' after a restore."
                                        + " If a table only names the log's identity, run a collector that may read all tables and has the locations of all")
                                .formatted(missing));
    }

    /**
     * Says, for people, why nothing may be trimmed, if a table on the roster has no hold. This covers the tables that a retention does
     * not list: those of other catalogs, those that have published nothing, and those that only a pinned cut still has.
     */
    public Optional<String> lostHold() {
        return new RollCall(this, roster)
                .absentee()
                .map(entry ->
                        ("no lane is trimmed, because %s of the catalog %s has lost its hold on the log. Run its publisher or"
                                        + " collector. If that catalog is gone for good, delete the log's roster once all others have theirs,"
                                        + " and then do as the collector says")
                                .formatted(entry.table(), entry.catalogId()));
    }

    /** For each lane, the position below which a collector that has moved its hold to {@code start} may now trim. */
    public LaneVector trimmable(LaneVector start) {
        return trimmable(start, (lane, position) -> 0);
    }

    /** As {@link #trimmable(LaneVector)}, for a log that may not carry a floor out at once. See {@link #lowerOutdatedFloors}. */
    public LaneVector trimmable(LaneVector start, Marker marker) {
        LaneVector unheld = unheld(start);
        long[] marks = IntStream.range(0, unheld.size())
                .mapToLong(lane -> marker.markAt(lane, unheld.get(lane)))
                .toArray();
        Map<String, Note> floors = read(Note::isFloor);
        List<Note> all = new ArrayList<>(floors.values());
        all.add(floorAt(unheld, LaneVector.of(marks)));
        replace(floors, merged(all, (lane, floor) -> true));
        // A table that came too early to see that floor has posted its hold by now.
        return unheld(unheld);
    }

    /**
     * Takes down the floors that a log has carried out, for a log that tells a joining table where it starts. Left up, they
     * would refuse the new records of a log that is truncated later.
     */
    public void removeFloorsReachedBy(LaneVector first) {
        Set<String> reached = read(note ->
                        note.isFloor() && note.start().size() <= first.size() && first.hasReached(note.start()))
                .keySet();
        if (!reached.isEmpty()) {
            board.remove(reached);
        }
    }

    /**
     * Takes the floor down in each lane that has lost the records that the floor speaks of. It would refuse the new ones.
     *
     * @param lost is asked after the floors are read, so that a floor that was raised meanwhile stays
     */
    public void lowerOutdatedFloors(LossTest lost) {
        Map<String, Note> floors = read(Note::isFloor);
        Note lowered =
                merged(floors.values(), (lane, floor) -> !lost.hasLost(lane, floor.at(lane), floor.revisionOf(lane)));
        if (!lowered.start().hasReached(highest(floors.values(), widest(floors.values())))) {
            replace(floors, lowered);
        }
    }

    /** Ends a table's holds up to {@code version}, once the horizon has passed every use of the log until then. */
    public void release(TableName table, long version) {
        try {
            noteLeaving(table, version);
            board.remove(read(
                            name -> isHoldOrFloor(name) || name.startsWith(RollCall.AWAITED),
                            note -> note.isCoveredBy(catalogId, table, version))
                    .keySet());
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

    /**
     * Posts a keep mark, once for each restore, if the log has grown beyond the restored table's bounds.
     *
     * @param ends gives the log's own
     */
    public void keepAfterRestore(TableName table, long restoredAt, LaneBounds shown, Supplier<LaneVector> ends) {
        if (read(name -> name.startsWith(TAKEOVER), note -> note.isOf(catalogId, table) && note.version() >= restoredAt)
                .isEmpty()) {
            Note mark = new Note(catalogId, table, restoredAt, shown.start(), LaneVector.EMPTY, LaneVector.EMPTY);
            LaneVector found = ends.get();
            if (IntStream.range(0, found.size())
                    .anyMatch(lane -> found.get(lane)
                            > (lane < shown.count() ? shown.end().get(lane) : 0))) {
                post(KEEP_MARK, mark);
            }
            post(TAKEOVER, mark);
        }
    }

    /**
     * Gives each hold of this name from before a restore a keep mark. A table that was created after the restore would take such a
     * hold for its own, though it may be that of a table which the restore lost, or of one in a catalog that is still running.
     */
    public void keepHoldsFromBefore(TableName table, long restoredAt) {
        Predicate<Note> isOlder = note -> note.isCoveredBy(catalogId, table, restoredAt - 1);
        for (Note hold : read(isOlder).values()) {
            if (!keepMarks(isOlder).containsValue(hold)) {
                post(KEEP_MARK, hold);
            }
        }
    }

    /** See {@link io.fedcat.stores.LogStore#keepUncopied}. */
    public void keepUncopied(TableName table, long version, LaneVector from) {
        Predicate<Note> keepsAsMuch = mark -> mark.isOf(catalogId, table)
                && IntStream.range(0, from.size()).allMatch(lane -> mark.at(lane) <= from.get(lane));
        if (read(name -> name.startsWith(UNCOPIED_MARK), keepsAsMuch).isEmpty()) {
            post(UNCOPIED_MARK, new Note(catalogId, table, version, from, LaneVector.EMPTY, LaneVector.EMPTY));
        }
    }

    /** The tables, of any catalog, that have a keep mark. */
    public List<TableName> keepers() {
        return keepMarks(note -> true).values().stream()
                .map(Note::table)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    /** See {@link io.fedcat.stores.Store#kept}. */
    public List<String> kept(TableName table) {
        return keepMarks(note -> note.isOf(catalogId, table)).keySet().stream()
                .map(Holds::reasonOf)
                .distinct()
                .sorted()
                .toList();
    }

    /** See {@link io.fedcat.stores.LogStore#keptFrom}. A mark for lost boards keeps other tables' records, and none of this one's. */
    public LaneVector keptFrom(TableName table, int lanes, boolean ofRestoresToo) {
        Collection<Note> marks = read(
                        name -> name.startsWith(ofRestoresToo ? KEEP_MARK : UNCOPIED_MARK)
                                && !name.startsWith(LOSS_MARK),
                        mark -> mark.isOf(catalogId, table))
                .values();
        return lowest(marks, lanes);
    }

    private static LaneVector lowest(Collection<Note> notes, int lanes) {
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(
                        lane -> notes.stream().mapToLong(note -> note.at(lane)).reduce(Long.MAX_VALUE, Math::min))
                .toArray());
    }

    private static String reasonOf(String keepMark) {
        if (keepMark.startsWith(LOSS_MARK)) {
            return "the log is not trimmed, because " + LOSS_ADVICE;
        }
        return keepMark.startsWith(UNCOPIED_MARK)
                ? "the log is not trimmed, because records were handed off that the table does not have. fedcat verify names them"
                : "the log is not trimmed, because a restore found records in it that the restored catalog does not know";
    }

    /** Takes down a table's keep marks, but for those of a later restore than the catalog at this version has seen. */
    public void discardKept(TableName table, long version) {
        removeKeepMarks(
                keepMarks(note -> note.isCoveredBy(catalogId, table, version)).keySet());
    }

    private void removeKeepMarks(Collection<String> marks) {
        board.remove(marks);
        if (marks.stream().anyMatch(name -> name.startsWith(LOSS_MARK)) && !hasLossMark()) {
            // On a log that all tables have left, the next roll call would take this discard for another loss.
            roster.removeLossNotes(roster.list().lossNotes());
        }
    }

    private Map<String, Note> keepMarks(Predicate<Note> wanted) {
        return read(name -> name.startsWith(KEEP_MARK), wanted);
    }

    private LaneVector unheld(LaneVector limit) {
        Map<String, byte[]> notes = board.read();
        if (!TrimPermit.isAmong(notes.keySet())) {
            return LaneVector.zeros(limit.size());
        }
        Collection<Note> holds = among(
                        notes, name -> isHoldOrFloor(name) || name.startsWith(KEEP_MARK), note -> !note.isFloor())
                .values();
        return LaneVector.of(IntStream.range(0, limit.size())
                .mapToLong(
                        lane -> holds.stream().mapToLong(hold -> hold.at(lane)).reduce(limit.get(lane), Math::min))
                .toArray());
    }

    private static Note floorAt(LaneVector start, LaneVector marks) {
        return new Note(CatalogId.NONE, null, 0, start, LaneVector.EMPTY, marks);
    }

    /** One floor that has, in each lane, the highest position of those that count, with its mark. */
    private static Note merged(Collection<Note> floors, BiPredicate<Integer, Note> counts) {
        long[] start = new long[widest(floors)];
        long[] marks = new long[start.length];
        for (Note floor : floors) {
            for (int lane = 0; lane < start.length; lane++) {
                if (floor.at(lane) > start[lane] && counts.test(lane, floor)) {
                    start[lane] = floor.at(lane);
                    marks[lane] = floor.revisionOf(lane);
                }
            }
        }
        return floorAt(LaneVector.of(start), LaneVector.of(marks));
    }

    private static int widest(Collection<Note> floors) {
        return floors.stream().mapToInt(floor -> floor.start().size()).reduce(0, Math::max);
    }

    private static LaneVector highest(Collection<Note> floors, int lanes) {
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(lane ->
                        floors.stream().mapToLong(floor -> floor.at(lane)).reduce(0, Math::max))
                .toArray());
    }

    /** The old notes were read before the new one is posted, so two collectors cannot take down each other's. */
    private void replace(Map<String, Note> old, Note next) {
        if (!old.values().stream().map(Note::start).toList().equals(List.of(next.start()))) {
            post(next);
            board.remove(old.keySet());
        }
    }

    private void post(Note note) {
        post(note.isFloor() ? FLOOR : HOLD_SINCE_PERMITS, note);
    }

    void remove(Collection<String> names) {
        board.remove(names);
    }

    void post(String prefix, Note note) {
        board.post(prefix + UUID.randomUUID(), Json.write(note));
    }

    static boolean isHoldOrFloor(String name) {
        return Stream.of(
                        Board.INGEST_PREFIX,
                        Board.MAPPING_PREFIX,
                        Board.PLACES_PREFIX,
                        KEEP_MARK,
                        TAKEOVER,
                        COPIED,
                        RollCall.AWAITED)
                .noneMatch(name::startsWith);
    }

    Map<String, Note> read(Predicate<Note> wanted) {
        return read(Holds::isHoldOrFloor, wanted);
    }

    Map<String, Note> read(Predicate<String> named, Predicate<Note> wanted) {
        return among(board.read(), named, wanted);
    }

    private static Map<String, Note> among(Map<String, byte[]> all, Predicate<String> named, Predicate<Note> wanted) {
        Map<String, Note> notes = new HashMap<>();
        all.forEach((name, json) -> {
            if (named.test(name)) {
                notes.put(name, Json.read(json, Note.class));
            }
        });
        notes.values().removeIf(wanted.negate());
        return notes;
    }
}
