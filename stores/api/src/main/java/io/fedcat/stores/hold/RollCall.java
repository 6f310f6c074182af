package io.fedcat.stores.hold;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.hold.Roster.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One comparison of a log's roster with its holds. A board that was lost, and then knew only the table that began it again, would pass
 * for whole once the other is lost too. So before a table writes about itself, it tells each board of the tables that only the other knows.
 */
final class RollCall {
    /** Begins the name of a note among the holds, for a table that was on the roster without one. An earlier release takes it for a hold on everything. */
    static final String AWAITED = "awaited-";

    private final Notes holds;
    private final Roster roster;
    private final List<Entry> listed;
    private final List<String> lossNotes;
    private final boolean hasLossMark;
    private final List<Entry> holders = new ArrayList<>();
    private final Map<String, Entry> awaited = new HashMap<>();

    RollCall(Notes holds, Roster roster) {
        this.holds = holds;
        this.roster = roster;
        Roster.Listing listing = roster.list();
        this.listed = listing.entries();
        this.lossNotes = listing.lossNotes();
        Map<String, Note> notes = holds.read(
                name -> name.startsWith(AWAITED) || name.startsWith(KeepMarks.LOSS_MARK) || Notes.isHoldOrFloor(name),
                note -> !note.isFloor());
        this.hasLossMark = notes.keySet().removeIf(name -> name.startsWith(KeepMarks.LOSS_MARK));
        notes.forEach((name, note) -> {
            Entry entry = new Entry(note.catalogId(), requireNonNull(note.table()), note.version());
            if (name.startsWith(AWAITED)) {
                awaited.put(name, entry);
            } else {
                holders.add(entry);
            }
        });
    }

    /** A table that should have a hold, and has none. */
    Optional<Entry> absentee() {
        return Stream.concat(listed.stream(), awaited.values().stream())
                .filter(entry -> !isAmong(holders.stream(), entry))
                .findFirst();
    }

    /** Puts the tables that have a hold on the roster, but for the caller's. */
    void enterHolders(CatalogId ownCatalog, TableName own) {
        for (Entry holder : holders) {
            CatalogId catalog = holder.catalogId();
            TableName table = holder.table();
            if (!holder.isOf(ownCatalog, own) && !isAmong(listed.stream(), holder)) {
                roster.enter(holder, 0);
                // A release that came between the read and the entry has not seen the entry, which would stop all
                // trimming.
                if (holds.read(note -> note.isOf(catalog, table)).isEmpty() && roster.hasLeft(catalog, table)) {
                    roster.remove(catalog, table, holder.version());
                }
            }
        }
    }

    /** Notes among the holds the tables on the roster that have none, but for the caller's. */
    void noteAbsentees(CatalogId ownCatalog, TableName own) {
        for (Entry entry : listed) {
            if (!entry.isOf(ownCatalog, own)
                    && !isAmong(Stream.concat(holders.stream(), awaited.values().stream()), entry)) {
                LaneVector none = LaneVector.EMPTY;
                holds.post(AWAITED, new Note(entry.catalogId(), entry.table(), entry.version(), none, none, none));
            }
        }
    }

    /**
     * Once both boards have been lost, at once or in turn, each of them says so until an operator discards the keep mark. Notes that
     * have served are taken down.
     *
     * @param keepAll posts that mark, unless it is there
     */
    void carryLossOver(Entry own, Runnable keepAll) {
        // A discard leaves the holds in place, and a loss does not.
        boolean bothWereLost = hasLossMark || (!lossNotes.isEmpty() && holders.isEmpty());
        List<String> closed = new ArrayList<>();
        for (Map.Entry<String, Entry> note : awaited.entrySet()) {
            Entry table = note.getValue();
            if (isAmong(holders.stream(), table)) {
                closed.add(note.getKey());
            } else if (!isListedByNow(table)) {
                // A table that leaves says so before its entry goes.
                bothWereLost |= !roster.hasLeft(table.catalogId(), table.table());
                closed.add(note.getKey());
            }
        }
        if (bothWereLost && !hasLossMark) {
            keepAll.run();
        }
        if (bothWereLost && lossNotes.isEmpty()) {
            roster.noteLoss(own);
        } else if (!bothWereLost) {
            roster.removeLossNotes(lossNotes);
        }
        if (!closed.isEmpty()) {
            holds.remove(closed);
        }
    }

    /** A table may have entered, and been noted as awaited, between the reads of the two boards. */
    private boolean isListedByNow(Entry table) {
        return isAmong(listed.stream(), table) || isAmong(roster.list().entries().stream(), table);
    }

    private static boolean isAmong(Stream<Entry> entries, Entry wanted) {
        return entries.anyMatch(entry -> entry.isOf(wanted.catalogId(), wanted.table()));
    }
}
