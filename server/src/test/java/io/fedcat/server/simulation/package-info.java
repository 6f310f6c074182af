/**
 * A small Raft around the real gate, recovery, witness, disk state and read rounds, with every message, sync and crash
 * in the test's hands. It follows the library where that matters: a leader sends entries before it has synced them, its
 * first entry is a configuration, and voters change by way of a joint one. It has no pre-votes and no timers, so it
 * allows more than the library does.
 */
package io.fedcat.server.simulation;
