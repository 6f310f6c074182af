/**
 * The most that fedcat's transport could do: nodes that answer the shipped client from ready buffers, with no consensus
 * and no disk. The writers push each new table to every node, so that replies have the sizes that fedcat's have.
 */
package io.fedcat.harness.peers.ceiling;
