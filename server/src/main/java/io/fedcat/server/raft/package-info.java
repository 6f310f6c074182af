/**
 * Runs the SOFAJRaft library over our transport and behind the gate. No other package calls the library, though {@link
 * io.fedcat.server.election.ClassPreloader} loads its classes ahead of need.
 */
package io.fedcat.server.raft;
