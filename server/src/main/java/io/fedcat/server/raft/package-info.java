/** Runs the SOFAJRaft library over our transport and behind the gate. No other package knows the library's types. */
package io.fedcat.server.raft;
