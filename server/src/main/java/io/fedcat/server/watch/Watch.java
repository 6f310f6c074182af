package io.fedcat.server.watch;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.report.Activity;
import io.fedcat.model.table.TableName;
import java.util.List;

/** All that this node notices, for the console and the metrics. */
public record Watch(Roll roll, HandOffLags lags, Refusals refusals) {
    public Activity activity(Catalog catalog, TableName name) {
        long tableId = catalog.cut(List.of(name)).table().id();
        long nowMs = catalog.clock().clockMs();
        return new Activity(nowMs, lags.of(tableId, nowMs), refusals.of(name));
    }
}
