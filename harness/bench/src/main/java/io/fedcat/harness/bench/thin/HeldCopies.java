package io.fedcat.harness.bench.thin;

import io.fedcat.harness.bench.subject.Session;
import org.jspecify.annotations.Nullable;

/** The tables that one thin client has used last, newest first. */
final class HeldCopies {
    private final int[] tables = new int[Session.HELD_TABLES];
    private final @Nullable Copy[] copies = new Copy[Session.HELD_TABLES];
    private int size;

    @Nullable
    Copy of(int table) {
        int place = placeOf(table);
        return place < size ? copies[place] : null;
    }

    void hold(int table, Copy copy) {
        int place = placeOf(table);
        if (place == size) {
            size = Math.min(size + 1, tables.length);
            place = size - 1;
        }
        System.arraycopy(tables, 0, tables, 1, place);
        System.arraycopy(copies, 0, copies, 1, place);
        tables[0] = table;
        copies[0] = copy;
    }

    private int placeOf(int table) {
        int place = 0;
        while (place < size && tables[place] != table) {
            place++;
        }
        return place;
    }
}
