package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The tables that should have a hold on a log, on a board of its own. Holds that were lost leave no trace where they were, and no
 * catalog knows the tables of another. A roster that is lost does no harm by itself, and is filled again from the holds.
 *
 * <p>It also remembers the tables that have left, so that a hold which has ended is not taken for one that was lost.
 */
record Roster(Board board) {
    static final String ENTRY = "table-";
    private static final String LEFT = "left-";

    /** Begins the name of a note that the roster was begun after both boards were lost, and may lack tables. */
    private static final String LOSS = "lost-";

    /** The entries, and the names of the notes of a loss, at one moment. */
    record Listing(List<Entry> entries, List<String> lossNotes) {}

    /** @param version as in a hold */
    record Entry(CatalogId catalogId, TableName table, long version) {
        boolean isOf(CatalogId catalog, TableName name) {
            return catalog.equals(catalogId) && name.equals(table);
        }
    }

    /**
     * It must come before the hold is posted, as {@link #remove} must come after the hold is taken down. However the two then
     * interleave, no entry that a table makes for itself outlasts its hold.
     *
     * @param since the lowest version that an entry may have to do in place of this one
     */
    void enter(Entry entry, long since) {
        Map<String, Entry> own =
                read(name -> !name.startsWith(LOSS), other -> other.isOf(entry.catalogId(), entry.table()));
        Map<String, Entry> leavings = new HashMap<>(own);
        leavings.keySet().removeIf(name -> !name.startsWith(LEFT));
        own.keySet().removeAll(leavings.keySet());
        long listed = own.values().stream().mapToLong(Entry::version).max().orElse(-1);
        if (listed < since) {
            board.post(ENTRY + UUID.randomUUID(), Json.write(entry));
            removeAll(own);
        }
        // An earlier release would take the note of an earlier stay for this one's, and write none.
        long stay = listed < since ? entry.version() : listed;
        leavings.values().removeIf(left -> left.version() >= stay);
        removeAll(leavings);
    }

    void remove(CatalogId catalog, TableName table, long version) {
        removeAll(read(entry -> entry.isOf(catalog, table) && entry.version() <= version));
    }

    /** It must come before the hold is taken down. */
    void noteLeaving(Entry entry) {
        if (!hasLeft(entry)) {
            board.post(LEFT + UUID.randomUUID(), Json.write(entry));
        }
    }

    boolean hasLeft(CatalogId catalog, TableName table) {
        return hasLeft(new Entry(catalog, table, 0));
    }

    /** Whether the stay of this entry has ended. */
    boolean hasLeft(Entry stay) {
        return !read(
                        name -> name.startsWith(LEFT),
                        left -> left.isOf(stay.catalogId(), stay.table()) && left.version() >= stay.version())
                .isEmpty();
    }

    /** Whether such a table is on the roster, or has been. */
    boolean remembers(Predicate<Entry> wanted) {
        return !read(name -> true, wanted).isEmpty();
    }

    Listing list() {
        Map<String, Entry> notes = read(name -> !name.startsWith(LEFT), any -> true);
        List<String> lossNotes =
                notes.keySet().stream().filter(name -> name.startsWith(LOSS)).toList();
        lossNotes.forEach(notes::remove);
        return new Listing(List.copyOf(notes.values()), lossNotes);
    }

    void noteLoss(Entry finder) {
        board.post(LOSS + UUID.randomUUID(), Json.write(finder));
    }

    void removeLossNotes(List<String> names) {
        if (!names.isEmpty()) {
            board.remove(names);
        }
    }

    private void removeAll(Map<String, Entry> entries) {
        if (!entries.isEmpty()) {
            board.remove(entries.keySet());
        }
    }

    private Map<String, Entry> read(Predicate<Entry> wanted) {
        return read(name -> !name.startsWith(LEFT) && !name.startsWith(LOSS), wanted);
    }

    private Map<String, Entry> read(Predicate<String> named, Predicate<Entry> wanted) {
        Map<String, Entry> entries = new HashMap<>();
        board.read().forEach((name, json) -> entries.put(name, Json.read(json, Entry.class)));
        entries.keySet().removeIf(named.negate());
        entries.values().removeIf(wanted.negate());
        return entries;
    }
}
