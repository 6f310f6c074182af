package io.fedcat.stores.hold;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The holds that only an operator ends. A restored table posts one if it finds records which its backup did not know, since they may have
 * values of columns that the restore has lost, which no mover copies.
 */
public final class KeepMarks {
    static final String KEEP_MARK = "keep-";

    /** Says that a restore has looked at the log, so that a keep mark that was discarded is not posted again. */
    static final String TAKEOVER = "takeover-";

    /** Begins the name of a keep mark that a collector posts, for records that have moved and that the table does not have. */
    private static final String UNCOPIED_MARK = KEEP_MARK + "uncopied-";

    /** Begins the name of a keep mark that stands in for holds which were lost together with the roster. */
    static final String LOSS_MARK = KEEP_MARK + "lost-";

    static final String LOSS_ADVICE = "the log's holds and its roster were both lost."
            + " First run 'fedcat publisher --once' for each table that reads the log, in every catalog";

    private final Notes notes;
    private final Roster roster;
    private final CatalogId catalogId;

    KeepMarks(Notes notes, Roster roster, CatalogId catalogId) {
        this.notes = notes;
        this.roster = roster;
        this.catalogId = catalogId;
    }

    /**
     * Posts a keep mark, once for each restore, if the log has grown beyond the restored table's bounds.
     *
     * @param ends gives the log's own
     */
    public void keepAfterRestore(TableName table, long restoredAt, LaneBounds shown, Supplier<LaneVector> ends) {
        if (notes.read(
                        name -> name.startsWith(TAKEOVER),
                        note -> note.isOf(catalogId, table) && note.version() >= restoredAt)
                .isEmpty()) {
            Note mark = Note.of(catalogId, table, restoredAt, shown.start());
            LaneVector found = ends.get();
            if (IntStream.range(0, found.size())
                    .anyMatch(lane -> found.get(lane)
                            > (lane < shown.count() ? shown.end().get(lane) : 0))) {
                notes.post(KEEP_MARK, mark);
            }
            notes.post(TAKEOVER, mark);
        }
    }

    /**
     * Gives each hold of this name from before a restore a keep mark. A table that was created after the restore would take such a
     * hold for its own, though it may be that of a table which the restore lost, or of one in a catalog that is still running.
     */
    public void keepHoldsFromBefore(TableName table, long restoredAt) {
        Predicate<Note> isOlder = note -> note.isCoveredBy(catalogId, table, restoredAt - 1);
        for (Note hold : notes.read(isOlder).values()) {
            if (!keepMarks(isOlder).containsValue(hold)) {
                notes.post(KEEP_MARK, hold);
            }
        }
    }

    /** See {@link io.fedcat.stores.LogStore#keepUncopied}. */
    public void keepUncopied(TableName table, long version, LaneVector from) {
        Predicate<Note> keepsAsMuch = mark -> mark.isOf(catalogId, table)
                && IntStream.range(0, from.size()).allMatch(lane -> mark.at(lane) <= from.get(lane));
        if (notes.read(name -> name.startsWith(UNCOPIED_MARK), keepsAsMuch).isEmpty()) {
            notes.post(UNCOPIED_MARK, Note.of(catalogId, table, version, from));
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
                .map(KeepMarks::reasonOf)
                .distinct()
                .sorted()
                .toList();
    }

    /** See {@link io.fedcat.stores.LogStore#keptFrom}. A mark for lost boards keeps other tables' records, and none of this one's. */
    public LaneVector keptFrom(TableName table, int lanes, boolean ofRestoresToo) {
        Collection<Note> marks = notes.read(
                        name -> name.startsWith(ofRestoresToo ? KEEP_MARK : UNCOPIED_MARK)
                                && !name.startsWith(LOSS_MARK),
                        mark -> mark.isOf(catalogId, table))
                .values();
        return Note.lowest(marks, lanes);
    }

    /** Takes down a table's keep marks, but for those of a later restore than the catalog at this version has seen. */
    public void discardKept(TableName table, long version) {
        removeKeepMarks(
                keepMarks(note -> note.isCoveredBy(catalogId, table, version)).keySet());
    }

    void keepAll(TableName table, long version) {
        if (!hasLossMark()) {
            notes.post(LOSS_MARK, Note.of(catalogId, table, version, LaneVector.EMPTY));
        }
    }

    boolean hasLossMark() {
        return notes.names().stream().anyMatch(name -> name.startsWith(LOSS_MARK));
    }

    void removeKeepMarks(Collection<String> marks) {
        notes.remove(marks);
        if (marks.stream().anyMatch(name -> name.startsWith(LOSS_MARK)) && !hasLossMark()) {
            // On a log that all tables have left, the next roll call would take this discard for another loss.
            roster.removeLossNotes(roster.list().lossNotes());
        }
    }

    private static String reasonOf(String keepMark) {
        if (keepMark.startsWith(LOSS_MARK)) {
            return "the log is not trimmed, because " + LOSS_ADVICE;
        }
        return keepMark.startsWith(UNCOPIED_MARK)
                ? "the log is not trimmed, because records were handed off that the table does not have. fedcat verify names them"
                : "the log is not trimmed, because a restore found records in it that the restored catalog does not know";
    }

    private Map<String, Note> keepMarks(Predicate<Note> wanted) {
        return notes.read(name -> name.startsWith(KEEP_MARK), wanted);
    }
}
