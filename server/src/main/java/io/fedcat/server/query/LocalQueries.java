package io.fedcat.server.query;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.PinList;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.server.monitor.TableMonitor;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs queries on a voter's own catalog. Each query takes the newest confirmed catalog once its turn has come. If every
 * waiting query kept the catalog with which it passed the barrier, a queue of them would keep every value that the tables
 * had meanwhile in the heap.
 */
public record LocalQueries(
        String cluster, Supplier<List<String>> voterUrls, Supplier<Catalog> confirmed, TableMonitor monitor)
        implements QueryRunner {
    private static final WalkMemory WALKS = new WalkMemory(Runtime.getRuntime().maxMemory() / 10);

    private static final Set<Query.Kind> RETENTIONS = Set.of(Query.Kind.RETENTION, Query.Kind.RETENTION_SINCE);

    @Override
    public Payload run(Query query, Rights asker, String authorization) {
        Catalog catalog = confirmed.get();
        if (catalog.isCollectionPaused() && RETENTIONS.contains(query.kind())) {
            // An earlier collector would pass over the flag, and free what the newest backup names.
            query.client().requireOfClient(FormatLevel.LEVEL_12, "a retention while collection waits for a backup");
        }
        Table collected = RETENTIONS.contains(query.kind()) ? catalog.find(query.table()) : null;
        if (collected != null) {
            // An earlier collector would pass over the dead files.
            collected.requireReadableBy(query.client());
            if (collected.id() < catalog.tag().restoredAt() && catalog.level().has(FormatLevel.LEVEL_12)) {
                // An earlier 'backup discard' needs only this, and would give the kept rows up uncounted.
                query.client().requireOfClient(FormatLevel.LEVEL_12, "the retention of a restored table");
            }
            if (!query.client().has(FormatLevel.LEVEL_12)
                    && catalog.progress(query.table())
                            .find(ProgressList.LAST_SALVAGE)
                            .isPresent()) {
                query.client().requireOfClient(FormatLevel.LEVEL_12, "the retention of a salvaged table");
            }
        }
        if (query.kind() == Query.Kind.ROW_COUNTS && catalog.hasRowsOfOtherAuthors(query.table())) {
            // An earlier 'verify' would report those rows as lost.
            query.client().requireOfClient(FormatLevel.LEVEL_14, "the row counts of " + query.table());
        }
        if (query.kind() == Query.Kind.RESTORES) {
            // Every check and export begins here. An earlier one would pass over evidence that it does not know.
            query.client().requireOfClient(catalog.level(), "a recovery");
        }
        return switch (query.kind()) {
            case TABLES -> json(tables(catalog, query, asker));
            case HEALTH ->
                json(monitor.health()
                        .of(catalog, catalog.tables(query.name(), query.pageAfter(), query.limit(), asker))
                        .readableBy(query.client()));
            case TROUBLED_TABLES ->
                json(monitor.health()
                        .troubled(catalog, table -> asker.has(Privilege.READ, table), query.limit())
                        .readableBy(query.client()));
            case PINS -> json(visibleTo(asker, catalog.pins()));
            case RESTORES -> json(catalog.restores(query.pageAfter(), query.limit()));
            case CLAIMS -> json(catalog.claims(query.table()).readableBy(query.client()));
            case PROGRESS -> json(catalog.progress(query.table()));
            case ROW_COUNTS -> json(catalog.rowCounts(query.table()));
            case RETENTION ->
                json(WALKS.during(gathered ->
                        catalog.retentionSince(query.table(), 0, gathered).recent()));
            case RETENTION_SINCE ->
                json(WALKS.during(gathered -> catalog.retentionSince(query.table(), query.version(), gathered)));
            case SCHEMAS -> json(WALKS.during(gathered -> catalog.schemas(query.table(), gathered)));
            case ACTIVITY ->
                json(monitor.activity(catalog, query.table(), asker).readableBy(query.client()));
            case HISTORY -> json(catalog.history(query.table(), query.version(), query.limit()));
            case CHANGES -> json(catalog.changesAfter(query.table(), query.version(), query.limit()));
            case CUT_AT_PIN -> json(cutAtPin(catalog, query));
            case FLAT_CUT_AT_PIN -> json(FlatCut.of(cutAtPin(catalog, query)));
            case BACKUP -> Backup.of(catalog, cluster, voterUrls.get(), System.currentTimeMillis())::write;
        };
    }

    private static TableList tables(Catalog catalog, Query query, Rights asker) {
        if (query.isOnePerNamespace()) {
            return catalog.onePerNamespace(query.pageAfter(), query.limit(), asker);
        }
        if (query.onlyChangedAfter() > 0) {
            return catalog.tablesChangedAfter(
                    query.onlyChangedAfter(), query.name(), query.pageAfter(), query.limit(), asker);
        }
        return query.onlyDefinedAfter() > 0
                ? catalog.tablesDefinedAfter(
                        query.onlyDefinedAfter(), query.name(), query.pageAfter(), query.limit(), asker)
                : catalog.tablesWithDropped(query.name(), query.pageAfter(), query.limit(), asker);
    }

    private static Cut cutAtPin(Catalog catalog, Query query) {
        return catalog.cutAtPin(requireNonNull(query.name()), query.tables()).readableBy(query.client());
    }

    private static PinList visibleTo(Rights asker, PinList all) {
        return asker.has(Privilege.MONITOR, Scope.ALL)
                ? all
                : new PinList(
                        all.clockMs(),
                        all.horizon(),
                        all.pins().stream()
                                .filter(pin -> asker.owns(pin.principal()))
                                .toList());
    }

    private static Payload json(Object value) {
        return out -> Json.write(value, out);
    }
}
