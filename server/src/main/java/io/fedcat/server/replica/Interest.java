package io.fedcat.server.replica;

import io.fedcat.catalog.CatalogChanges;
import io.fedcat.model.table.TableName;
import java.util.Arrays;

/**
 * A voter's guess at which tables one replica's clients read. Each load of a table earns it some deltas. After those it is only
 * invalidated, until the replica asks for it again. So nobody counts reads, and a wrong guess costs a load and never an answer.
 */
final class Interest {
    /** They take about the bytes of a few loads. */
    static final byte DELTAS_PER_LOAD = 100;

    /** So the tables that a replica has from another voter are not all loaded again at once. */
    static final byte DELTAS_AT_FIRST = 10;

    /** A larger table gets all its deltas, since cuts would feel its loads. */
    static final int LARGE_BYTES = 64 << 10;

    private static final byte ENDLESS = Byte.MAX_VALUE;

    /** By the hash of a name. Names that collide share their deltas. */
    private final byte[] deltasLeft = new byte[1 << 17];

    Interest() {
        Arrays.fill(deltasLeft, DELTAS_AT_FIRST);
    }

    void loaded(TableName table, int bytes) {
        int place = placeOf(CatalogChanges.hashOf(table));
        deltasLeft[place] = bytes > LARGE_BYTES || deltasLeft[place] == ENDLESS ? ENDLESS : DELTAS_PER_LOAD;
    }

    /** Uses up one of a table's deltas, if it has any left. */
    boolean takeDelta(int nameHash) {
        int place = placeOf(nameHash);
        byte left = deltasLeft[place];
        if (left > 0 && left != ENDLESS) {
            deltasLeft[place]--;
        }
        return left > 0;
    }

    private int placeOf(int nameHash) {
        return nameHash & (deltasLeft.length - 1);
    }
}
