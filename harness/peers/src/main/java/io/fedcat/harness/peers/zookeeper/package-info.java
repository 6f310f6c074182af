/** ZooKeeper, through its own Java client. Its reads are not confirmed by a majority, even after a {@code sync}. */
package io.fedcat.harness.peers.zookeeper;
