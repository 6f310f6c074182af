package io.fedcat.server.http;

import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.monitor.NodeMonitor;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.runtime.Usage;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.write.Forwarder;
import java.util.function.BooleanSupplier;

/** The parts of a node that the API is served from. */
public record Services(
        ReplicatedCatalog machine,
        ReadBarrier barrier,
        QueryRunner queries,
        Forwarder forwarder,
        ThisNode node,
        NodeDirectory nodeDirectory,
        Usage usage,
        NodeMonitor watch,
        BooleanSupplier backupsFail) {}
