/**
 * Makes reads linearizable without a lease. A request is answered only after a majority round that began after it
 * arrived, and once this node has applied all that the round confirmed. See {@code journal/decisions/read-barrier.md}.
 */
package io.fedcat.server.read;
