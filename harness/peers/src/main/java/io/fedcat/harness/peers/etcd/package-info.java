/** etcd 3.4 or later, as found on the PATH, through its gRPC API. */
package io.fedcat.harness.peers.etcd;
