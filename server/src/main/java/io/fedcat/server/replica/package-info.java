/**
 * Read replicas. A replica is a coherent cache of the tables that its clients read: each of its rounds brings it the
 * changes up to a confirmed entry, and the tables that it lacks. See {@code journal/decisions/thin-replicas.md}.
 *
 * <p>{@link io.fedcat.server.replica.Feed} is the voter's end, and {@link io.fedcat.server.replica.Subscription} the replica's.
 */
package io.fedcat.server.replica;
