package io.fedcat.server.watch;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.report.Activity;
import io.fedcat.model.table.TableName;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.state.Machine;
import io.fedcat.server.state.Refusals;
import java.util.List;
import java.util.function.Supplier;

/** All that this node notices, for the console and the metrics. */
public record Watch(Roll roll, HandOffLags lags, Refusals refusals) {
    public static Watch start(NodeConfig config, Peers peers, Supplier<NodeStatus> ownStatus, Machine machine) {
        HandOffLags lags = new HandOffLags();
        lags.watch(machine::catalog);
        return new Watch(new Roll(config, peers, ownStatus), lags, machine.refusals());
    }

    public Activity activity(Catalog catalog, TableName name) {
        long tableId = catalog.cut(List.of(name)).table().id();
        long nowMs = catalog.clock().clockMs();
        return new Activity(nowMs, lags.of(tableId, nowMs), refusals.of(name));
    }
}
