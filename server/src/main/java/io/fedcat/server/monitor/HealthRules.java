package io.fedcat.server.monitor;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableHealth.Status;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Decides a table's health from the catalog and from what its pool has reported. */
final class HealthRules {
    /** Publishing that is further behind makes a table stale. Hand-offs get at least as long. */
    private static final long MAX_LAG_MS = 10_000;

    private HealthRules() {}

    /**
     * @param report null unless the table's present pool has reported lately
     * @param unmovedMs how long a lane of a source has gone without a hand-off, which a node can see by itself
     */
    static TableHealth judge(
            Catalog catalog,
            Table table,
            @Nullable String pool,
            PoolReport.@Nullable Entry report,
            ToLongFunction<Source> unmovedMs) {
        List<SourceHealth> reported = report == null ? List.of() : report.sources();
        List<String> problems = new ArrayList<>(report == null ? List.of() : report.problems());
        EnumSet<Status> fitting = EnumSet.of(
                !problems.isEmpty() ? Status.FAILING : reported.isEmpty() ? Status.UNMONITORED : Status.HEALTHY);
        for (Concern concern : report == null ? List.<Concern>of() : report.concerns()) {
            fitting.add(concern.status());
            problems.add(concern.text());
        }
        boolean quarantined = catalog.isQuarantined(table.name());
        if (quarantined) {
            fitting.add(Status.UNATTENDED);
            problems.add("It is in quarantine since a restore, so nothing may write to it. Run 'fedcat backup check'.");
        }
        List<SourceHealth> sources = new ArrayList<>();
        for (Source source : table.sources()) {
            SourceHealth health = reported.stream()
                    .filter(each -> each.name().equals(source.name()))
                    .findAny()
                    .orElseGet(() -> fromCatalog(source, unmovedMs));
            sources.add(health);
            if (!quarantined
                    && pool == null
                    && source.kind() == SourceKind.LOG
                    && !hasPublisher(catalog, table, source)) {
                fitting.add(Status.UNATTENDED);
                problems.add("Nothing publishes '" + source.name()
                        + "', so queries miss its new records. Start 'fedcat workers'.");
            }
            if (health.publishLagMs() > MAX_LAG_MS) {
                fitting.add(Status.STALE);
            }
            if (source.move() != null
                    && health.overdueMs()
                            > Math.max(MAX_LAG_MS, source.move().every().ms())) {
                fitting.add(Status.LATE);
            }
        }
        if (catalog.isCollectionPaused()) {
            fitting.add(Status.PAUSED);
            problems.add(Retention.PAUSE);
        }
        return new TableHealth(
                table.name(),
                Collections.min(fitting),
                pool,
                sources,
                problems,
                table.edits().setAside());
    }

    private static SourceHealth fromCatalog(Source source, ToLongFunction<Source> unmovedMs) {
        MovePolicy move = source.move();
        long overdueMs = move == null
                ? 0
                : Math.max(
                        0,
                        unmovedMs.applyAsLong(source)
                                - move.leave().ms()
                                - move.every().ms());
        return new SourceHealth(source.name(), source.kind(), null, 0, 0, overdueMs);
    }

    private static boolean hasPublisher(Catalog catalog, Table table, Source log) {
        return catalog.claims(table.name()).claims().stream()
                .anyMatch(claim ->
                        claim.kind() == ClaimKind.WRITE && claim.source().equals(log.name()));
    }
}
