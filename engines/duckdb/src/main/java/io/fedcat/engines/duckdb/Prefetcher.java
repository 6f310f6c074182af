package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Fetches the new files of the tables that are being queried, so that the next query finds them on the local disk. It changes no answer:
 * each query still takes its own cut, and fetches what is missing.
 */
public final class Prefetcher {
    private static final int MAX_TABLES = 16;

    private final Stores stores;
    private final Map<TableName, Follower> followers = new ConcurrentHashMap<>();

    public Prefetcher(Stores stores) {
        this.stores = stores;
    }

    /** @param newest gives the cuts that such a query would get later, under its caller's credential */
    public void note(QueryResult query, CutSource newest) {
        followers.values().removeIf(Follower::hasEnded);
        for (TableScan scan : query.scans()) {
            TableName name = scan.table().name();
            Follower follower = followers.get(name);
            if (follower != null) {
                follower.noteAgain(scan, newest);
            } else if (followers.size() < MAX_TABLES) {
                followers.put(name, new Follower(stores, scan));
            }
        }
    }
}
