package io.fedcat.recovery.restore;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.DiscardedRanges;
import io.fedcat.stores.dead.IssuedOrigins;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables that a restore has left in quarantine, and their way out of it. No step on that way erases anything. */
public final class Quarantine {
    private final FedcatClient catalog;
    private final StoreSettings settings;
    private final SortedSet<TableName> tables = new TreeSet<>();

    /** The restored catalog's first version. It is above each of the old one's tokens, and below each of its own. */
    private final List<RestoreList.Restore> restores;

    private final long restoredAt;

    private final long backupVersion;
    private final boolean unnoticed;
    private final List<String> formerVoters;

    /** They are asked once for all tables. */
    private @Nullable List<String> livingVoters;

    private Quarantine(FedcatClient catalog, StoreSettings settings, RestoreList first) {
        this.settings = settings;
        this.catalog = catalog;
        this.restores = first.restores();
        RestoreList.Restore last = restores.get(restores.size() - 1);
        restoredAt = last.version();
        backupVersion = last.backupVersion();
        unnoticed = first.unnoticed();
        formerVoters = last.voters();
        RestoreList page = first;
        tables.addAll(page.quarantined());
        while (page.more()) {
            page = catalog.cluster().restores(tables.last()).join();
            tables.addAll(page.quarantined());
        }
    }

    /** It is empty if the catalog was never restored. */
    public static Optional<Quarantine> of(FedcatClient catalog) {
        return of(catalog, StoreSettings.ofThisProcess());
    }

    /** The same, with the settings and the list of locations by which stores are opened. */
    public static Optional<Quarantine> of(FedcatClient catalog, StoreSettings settings) {
        RestoreList first = catalog.cluster().restores(null).join();
        return first.restores().isEmpty() ? Optional.empty() : Optional.of(new Quarantine(catalog, settings, first));
    }

    public List<TableName> tables() {
        return List.copyOf(tables);
    }

    public boolean holds(TableName name) {
        return tables.contains(name);
    }

    /**
     * Writes to no store unless all of them pass. It needs no pin, since nothing is collected in quarantine. Of a table that has
     * been accepted already, it takes over the stores that were out of reach then.
     */
    public StoreCheck checkAndLift(TableName name) {
        Table table = Cuts.tableUnlessDropped(catalog, name).orElse(null);
        if (table == null) {
            return new StoreCheck(name, List.of("there is no such table any more"));
        }
        try (Stores stores = new Stores(settings)) {
            if (!holds(name)) {
                List<String> unreached = table.restoredAt() > 0 ? takeOver(stores, table, table.sources()) : List.of();
                return StoreCheck.ofRows(stores, table).notChecking(unreached);
            }
            StoreCheck check = StoreCheck.beforeTakeover(stores, table, restoredAt, backupVersion, unnoticed)
                    .conflictingWith(livingVoters(table));
            if (check.passed()) {
                check = check.notChecking(takeOver(stores, table, table.sources()));
            }
            if (check.passed()) {
                // The old catalog's collector was free to delete until just now.
                check = StoreCheck.ofBounds(stores, table, backupVersion);
            }
            if (check.passed()) {
                lift(name);
            }
            return check;
        }
    }

    /**
     * Lifts a table's quarantine whatever its stores lack, and says which of them could not be taken over.
     *
     * @throws FencedException if a store would shut this catalog out
     */
    public List<String> accept(TableName name) {
        List<String> unreached = new ArrayList<>();
        Table table = holds(name) ? Cuts.tableUnlessDropped(catalog, name).orElse(null) : null;
        if (table != null) {
            try (Stores stores = new Stores(settings)) {
                List<Source> reached = new ArrayList<>();
                for (Source source : table.sources()) {
                    Optional<String> outranked;
                    try {
                        outranked = Rivals.of(stores, table, source, restoredAt).withHigherNumbers();
                    } catch (StoreException e) {
                        unreached.add(notTakenOver(source, e));
                        continue;
                    }
                    if (outranked.isPresent()) {
                        throw new FencedException(outranked.get());
                    }
                    reached.add(source);
                }
                unreached.addAll(takeOver(stores, table, reached));
            }
        }
        lift(name);
        return unreached;
    }

    /**
     * Leaves a marker in each row or file store that has never been written and has none, as those of an earlier release do not. Nothing
     * else would keep its first rows out of an empty mount point. The table must have passed its check.
     *
     * @return which stores failed, for people
     */
    public List<String> markUnwrittenStores(TableName name) {
        List<String> failures = new ArrayList<>();
        for (Source source :
                Cuts.tableUnlessDropped(catalog, name).map(Table::sources).orElse(List.of())) {
            if (source.kind() != SourceKind.LOG && source.marker() == null && source.isUnwritten()) {
                try {
                    Stores.mark(source.kind(), source.location()).ifPresent(marker -> record(name, source, marker));
                } catch (StoreException | CatalogException e) {
                    failures.add("'%s' of %s was given no marker: %s".formatted(source.name(), name, e.getMessage()));
                }
            }
        }
        return failures;
    }

    /** A catalog that is idle leaves no sign of life in its stores. */
    private List<String> livingVoters(Table table) {
        if (livingVoters == null) {
            livingVoters = formerVoters.stream()
                    .filter(url -> catalog.cluster()
                            .runsEarlierCatalog(URI.create(url), new CatalogTag(table.catalogId(), restoredAt)))
                    .map(url ->
                            "the catalog that was backed up still runs at %s. Lifting the quarantine would shut it out of its stores. Stop it, and check again"
                                    .formatted(url))
                    .toList();
        }
        return livingVoters;
    }

    private void record(TableName name, Source source, String marker) {
        Cuts.tableUnlessDropped(catalog, name)
                .filter(now -> now.find(source.name()).equals(Optional.of(source)))
                .map(now -> new RelocateSource(
                        name, now.schema().id(), source.name(), source.location(), source.bounds(), marker))
                .ifPresent(change ->
                        catalog.submit(Commit.of("backup check", change)).join().orThrow());
    }

    /** Says which stores failed. */
    private List<String> takeOver(Stores stores, Table table, List<Source> sources) {
        List<String> failures = new ArrayList<>();
        for (Source source : sources) {
            try {
                if (holds(table.name()) && source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                    stores.requireMarker(table, source);
                    stores.files(table, source)
                            .beginRestore(restoredAt, IssuedOrigins.by(table).withProduced(producedFor(stores, table)));
                }
                stores.takeOver(table, source, restoredAt);
                if (holds(table.name()) && source.kind() == SourceKind.ROWS) {
                    DiscardedRanges.carryOver(stores.rows(table, source), restores);
                }
            } catch (StoreException e) {
                failures.add(notTakenOver(source, e));
            }
        }
        return failures;
    }

    /** No record below these repeats a row that the restore has lost. And a keyed table may make other rows of them than the lost catalog did. */
    private static Map<String, LaneVector> producedFor(Stores stores, Table table) {
        Map<String, LaneVector> ends = new TreeMap<>();
        for (Source log : table.sources()) {
            try {
                if (log.kind() == SourceKind.LOG) {
                    ends.put(log.name(), stores.log(table, log).ends(log.lanes().count()));
                }
            } catch (StoreException reportedByItsOwnTakeover) {
                // The export then names fewer rows.
            }
        }
        return ends;
    }

    private static String notTakenOver(Source source, StoreException cause) {
        return "'%s' could not be taken over: %s".formatted(source.name(), cause.getMessage());
    }

    private void lift(TableName name) {
        catalog.submit(new LiftQuarantine(List.of(name))).join().orThrow();
        tables.remove(name);
    }
}
