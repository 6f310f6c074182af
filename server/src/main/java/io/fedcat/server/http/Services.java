package io.fedcat.server.http;

import io.fedcat.server.Operator;
import io.fedcat.server.Usage;
import io.fedcat.server.barrier.Barrier;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.state.Machine;
import io.fedcat.server.watch.Watch;
import io.fedcat.server.write.Forwarder;

/** The parts of a node that the API is served from. */
public record Services(
        Machine machine,
        Gate gate,
        Barrier barrier,
        Forwarder forwarder,
        Operator operator,
        Usage usage,
        Watch watch) {}
