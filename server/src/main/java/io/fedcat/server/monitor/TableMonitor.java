package io.fedcat.server.monitor;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.report.Activity;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.Refusals;
import java.util.List;

/** What this node notices about the tables. */
public record TableMonitor(HandOffLags lags, HealthBoard health, Refusals refusals) {
    /** One that goes by the catalog and the pools' reports alone, and so knows of no lag and no refusal. */
    public static TableMonitor idle() {
        HandOffLags lags = new HandOffLags();
        return new TableMonitor(lags, new HealthBoard(lags), new Refusals());
    }

    public Activity activity(Catalog catalog, TableName name, Rights asker) {
        Table table = catalog.cut(List.of(name)).table();
        long nowMs = catalog.clock().clockMs();
        return new Activity(
                nowMs,
                lags.of(table, nowMs),
                refusals.of(name, other -> asker.has(Privilege.READ, other)),
                health.judge(catalog, table));
    }
}
