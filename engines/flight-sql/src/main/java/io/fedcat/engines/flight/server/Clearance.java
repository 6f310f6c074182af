package io.fedcat.engines.flight.server;

import io.fedcat.client.Blocking;
import io.fedcat.engines.flight.link.CutWish;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.listing.ListedView;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one runner may be given: the cuts of the tables within its label, and the access to their stores. It has none until it has a label. */
final class Clearance {
    private static final Logger LOG = LoggerFactory.getLogger(Clearance.class);

    /** Each of them may have lost its key or its grants since. */
    private static final int MOST_SPONSORS = 8;

    private final long pid;
    private final AllowedLocations allowed;
    private final Set<String> locations = ConcurrentHashMap.newKeySet();

    /** The credentials of its last callers, the latest first. Guarded by its own lock. */
    private final Deque<String> sponsors = new ArrayDeque<>();

    private volatile Label label = new Label(Scopes.NONE, "");

    Clearance(long pid, AllowedLocations allowed) {
        this.pid = pid;
        this.allowed = allowed;
    }

    Label label() {
        return label;
    }

    /** Call it once, before the runner's first call. */
    void fix(Label chosen) {
        label = chosen;
        LOG.info("The runner {} serves {}", pid, chosen);
    }

    void noteCaller(Callers.Authenticated caller) {
        LOG.debug("The runner {} gets a call of {}", pid, caller);
        synchronized (sponsors) {
            sponsors.remove(caller.credential());
            sponsors.addFirst(caller.credential());
            if (sponsors.size() > MOST_SPONSORS) {
                sponsors.removeLast();
            }
        }
    }

    boolean covers(List<TableName> tables) {
        return tables.stream().allMatch(label.scopes()::covers);
    }

    /** Whether it has been given a table with a source there. */
    boolean mayReach(String location) {
        return locations.contains(location);
    }

    /** These two are the only ways by which a table gets into a runner that has no credential. */
    byte[] pass(CutWish wish, Cut cut) {
        requireCovered(cut.tables().stream().map(Table::name).toList());
        for (Table table : cut.tables()) {
            allowed.admit(table);
            table.sources().stream().map(Source::location).forEach(locations::add);
            LOG.debug("The runner {} gets the table {}", pid, table.name());
        }
        return wish.answer(cut);
    }

    byte[] pass(ListedView view) {
        requireCovered(view.tables());
        return view.json();
    }

    /** Answers what the runner asks between calls, to fetch new files ahead and to delete its copies of old ones, until it ends. */
    void serve(Link link, Callers callers) {
        try {
            while (true) {
                CutWish wish = CutWish.readFrom(link, link.readLength());
                try {
                    requireCovered(wish.names());
                    link.write(pass(wish, newestOf(wish.names(), callers)));
                } catch (RuntimeException refusal) {
                    link.write(Ending.of(refusal));
                }
            }
        } catch (IOException runnerIsGone) {
            link.close();
        }
    }

    private void requireCovered(List<TableName> tables) {
        if (!covers(tables)) {
            throw ErrorCode.FORBIDDEN.exception("expected tables within the runner's label; found others");
        }
    }

    /** The server has no credential of its own, so it asks in the name of a recent caller. */
    private Cut newestOf(List<TableName> tables, Callers callers) {
        List<String> credentials;
        synchronized (sponsors) {
            credentials = List.copyOf(sponsors);
        }
        for (String credential : credentials) {
            try {
                return callers.as(
                        credential,
                        catalog -> Blocking.await(catalog.cut(tables)).cut());
            } catch (CatalogException e) {
                if (!Callers.isDenial(e)) {
                    throw e;
                }
            }
        }
        throw ErrorCode.FORBIDDEN.exception("expected a recent caller who may read %s; found none", tables);
    }
}
