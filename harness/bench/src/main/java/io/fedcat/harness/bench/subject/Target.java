package io.fedcat.harness.bench.subject;

import io.fedcat.client.transport.TrafficCounters;

/** Makes clients of one system. They share its threads, and nothing else. */
public interface Target {
    /** What a system's versions promise, and so what can be checked of them. */
    enum Order {
        /** One number counts the commits to all tables. */
        CATALOG,
        /** Each table counts its own. */
        TABLE,
        /** A cut is some version of its table, but may be stale. */
        NONE
    }

    Order order();

    /** A new client, which knows only the addresses that the run was given. */
    Session open();

    /** What its clients have sent so far, if they count that. */
    default TrafficCounters.Totals traffic() {
        return TrafficCounters.Totals.ZERO;
    }

    /** A new client that can stop reading. */
    default SlowSession openSlow() {
        throw new UnsupportedOperationException("This system has no slow clients: set readers.slow.clients to 0");
    }
}
