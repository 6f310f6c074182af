package io.fedcat.server.simulation;

import io.fedcat.server.storage.VoterSet;

/**
 * An entry of the log.
 *
 * @param voters those in force from this entry on
 * @param configures whether it sets them. Such an entry never reaches the state machine.
 */
record Entry(long term, VoterSet voters, boolean configures) {}
