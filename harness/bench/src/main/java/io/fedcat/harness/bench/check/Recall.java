package io.fedcat.harness.bench.check;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The tables that one client holds, newest first. They are in arrays, since a generator may have a million of these. */
final class Recall {
    private static final int FEW = 8;
    private static final long SMALL_BYTES = 16 << 10;

    private int[] tables = new int[1];
    private long[] changedAt = new long[1];
    private @Nullable Fingerprint[] fingerprints = new Fingerprint[1];
    private int size;

    boolean holds(int table) {
        return placeOf(table) < size;
    }

    /** When the copy that is held last changed, or 0. */
    long changedAt(int table) {
        int place = placeOf(table);
        return place < size ? changedAt[place] : 0;
    }

    /** Notes the client's newest copy of a table, and returns its fingerprint. */
    Fingerprint note(int table, Table copy) {
        int place = placeOf(table);
        Fingerprint last = place < size ? fingerprints[place] : null;
        Fingerprint content = last == null ? Fingerprint.of(copy) : last.next(copy);
        boolean again = place < size;
        if (!again) {
            place = makeRoom();
        }
        System.arraycopy(tables, 0, tables, 1, place);
        System.arraycopy(changedAt, 0, changedAt, 1, place);
        System.arraycopy(fingerprints, 0, fingerprints, 1, place);
        tables[0] = table;
        changedAt[0] = copy.changedAt();
        // A fingerprint keeps its table in memory, which among many pays only for one that is used again, or is large.
        fingerprints[0] = again || size <= FEW || Lineage.bytesOf(copy) > SMALL_BYTES ? content : null;
        return content;
    }

    /** The place that a table which is not held takes over: a new one, or that of the least recently used. */
    private int makeRoom() {
        size = Math.min(size + 1, Session.HELD_TABLES);
        if (size > tables.length) {
            tables = Arrays.copyOf(tables, 2 * tables.length);
            changedAt = Arrays.copyOf(changedAt, tables.length);
            fingerprints = Arrays.copyOf(fingerprints, tables.length);
        }
        return size - 1;
    }

    private int placeOf(int table) {
        int place = 0;
        while (place < size && tables[place] != table) {
            place++;
        }
        return place;
    }
}
