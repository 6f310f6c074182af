/** Requests and replies between nodes, over TCP. It knows nothing of what they mean. */
package io.fedcat.server.peer;
