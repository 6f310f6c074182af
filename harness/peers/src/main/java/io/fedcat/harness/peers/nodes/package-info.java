/** Runs and harms the nodes of systems other than fedcat. */
package io.fedcat.harness.peers.nodes;
