/** How the client reaches the nodes: connections, failover and hedging. It is not part of the client's API. */
package io.fedcat.client.transport;
