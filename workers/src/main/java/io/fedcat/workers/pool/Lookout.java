package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a pool's {@link Directory} up to date. It asks often for the tables that have changed, and whether a pool has died. It lists
 * all tables more seldom the more there are, which makes up for whatever those two have missed.
 */
final class Lookout {
    private static final Logger LOG = LoggerFactory.getLogger(Lookout.class);
    private static final Duration CHANGES_EVERY = Duration.ofMillis(500);
    private static final Duration AFTER_MANY_CHANGES = Duration.ofSeconds(3);
    private static final Duration SENTRY_EVERY = Duration.ofMillis(250);
    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);
    private static final Duration REST_PER_TABLE = Duration.ofNanos(300_000);

    /** Or a pool would keep one of a node's cores busy. */
    private static final int REST_PER_WORK = 10;

    /** A listing of so few is quick however long it took, which says only that the catalog was slow. */
    private static final int FEW_TABLES = 1000;

    interface Listener {
        void saw(TableList.Entry table);

        void gone(TableName table);

        /** Once all pages of a listing have been seen. */
        void listed(Set<TableList.Dropped> dropped, boolean all);
    }

    private final FedcatClient client;
    private final List<TablePattern> patterns;
    private final Directory directory;
    private final Sentry sentry;
    private final Listener listener;
    private @Nullable Listing all;
    private @Nullable Listing changes;
    private long seenVersion;
    private long allAtNanos = System.nanoTime();
    private long earliestAllAtNanos = allAtNanos;
    private long changesAtNanos = allAtNanos;
    private long sentryAtNanos = allAtNanos;

    Lookout(FedcatClient client, List<TablePattern> patterns, String self, Directory directory, Listener listener) {
        this.client = client;
        this.patterns = patterns;
        this.directory = directory;
        this.sentry = new Sentry(client, directory, self);
        this.listener = listener;
    }

    /** Does what is due, for a moment at most. Returns whether a listing is still under way. */
    boolean look() {
        listAll();
        listChanges();
        long now = System.nanoTime();
        if (now - sentryAtNanos >= 0 && (all != null || allAtNanos - now > SHORTEST_REST.toNanos())) {
            for (String pool : sentry.look()) {
                LOG.info("The pool {} seems to be gone", pool);
                directory.forgetPool(pool);
            }
            sentryAtNanos = System.nanoTime() + SENTRY_EVERY.toNanos();
        }
        return all != null || changes != null;
    }

    /** Cuts the rest before the next full listing short. */
    void hurry() {
        allAtNanos = earliestAllAtNanos;
    }

    private void listAll() {
        if (all == null && System.nanoTime() - allAtNanos >= 0) {
            all = new Listing(client, patterns, 0);
            directory.beginListing();
        }
        Listing listing = all;
        if (listing == null) {
            return;
        }
        boolean ended = listing.goOn(this::see);
        seenVersion = seenVersion == 0 ? listing.version() : seenVersion;
        if (ended) {
            all = null;
            long now = System.nanoTime();
            Duration byTables = REST_PER_TABLE.multipliedBy(listing.tables());
            allAtNanos = now + Math.max(byTables.toNanos(), restAfter(listing, REST_PER_WORK, SHORTEST_REST));
            earliestAllAtNanos = now + restAfter(listing, 1, SHORTEST_REST);
            directory.endListing().forEach(listener::gone);
            listener.listed(listing.dropped(), true);
        }
    }

    private void listChanges() {
        if (changes == null && seenVersion > 0 && System.nanoTime() - changesAtNanos >= 0) {
            changes = new Listing(client, patterns, seenVersion);
        }
        Listing listing = changes;
        if (listing != null && listing.goOn(this::see)) {
            changes = null;
            seenVersion = listing.version();
            changesAtNanos = System.nanoTime() + restAfterChanges(listing);
            listener.listed(listing.dropped(), false);
        }
    }

    /** Sleepers wait for it, so it is unbounded only if a node of an earlier release has listed all tables. */
    private long restAfterChanges(Listing listing) {
        long earned = Math.max(
                CHANGES_EVERY.toNanos(), REST_PER_WORK * listing.worked().toNanos());
        return listing.tables() > Math.max(FEW_TABLES, directory.size() / 2)
                ? earned
                : Math.min(earned, (listing.tables() > FEW_TABLES ? AFTER_MANY_CHANGES : SHORTEST_REST).toNanos());
    }

    private void see(TableList.Entry table) {
        directory.see(table);
        listener.saw(table);
    }

    private static long restAfter(Listing listing, int timesItsWork, Duration least) {
        return listing.tables() <= FEW_TABLES
                ? least.toNanos()
                : Math.max(least.toNanos(), timesItsWork * listing.worked().toNanos());
    }
}
