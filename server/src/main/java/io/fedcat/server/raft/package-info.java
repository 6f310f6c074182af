/** Runs the SOFAJRaft library over our transport and behind the gate. No other package calls the library. */
package io.fedcat.server.raft;
