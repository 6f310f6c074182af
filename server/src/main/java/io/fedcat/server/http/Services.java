package io.fedcat.server.http;

import io.fedcat.server.barrier.Barrier;
import io.fedcat.server.process.Usage;
import io.fedcat.server.roster.Roster;
import io.fedcat.server.state.Machine;
import io.fedcat.server.watch.Watch;
import io.fedcat.server.write.Forwarder;

/** The parts of a node that the API is served from. */
public record Services(
        Machine machine,
        Barrier barrier,
        Forwarder forwarder,
        ThisNode node,
        Roster roster,
        Usage usage,
        Watch watch) {}
