package io.fedcat.server.monitor;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.state.Refusals;
import io.fedcat.server.state.ReplicatedCatalog;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** All that this node notices, for the console and the metrics. */
public record NodeMonitor(StatusCollector roll, HandOffLags lags, HealthBoard health, Refusals refusals) {
    public static NodeMonitor start(
            NodeConfig config,
            Peers peers,
            Supplier<NodeStatus> ownStatus,
            ReplicatedCatalog machine,
            BooleanSupplier behind) {
        HandOffLags lags = new HandOffLags();
        HealthBoard health = new HealthBoard(lags);
        if (!config.replica()) {
            lags.watch(machine::catalog, health::look, behind);
        }
        return new NodeMonitor(new StatusCollector(config, peers, ownStatus), lags, health, machine.refusals());
    }

    public TableMonitor tables() {
        return new TableMonitor(lags, health, refusals);
    }
}
