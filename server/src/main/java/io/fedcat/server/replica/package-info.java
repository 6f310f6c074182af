/**
 * How a read replica follows the catalog. It is a reader like any other: its request passes a voter's barrier, and the
 * reply brings the entries that it lacks. See {@code journal/read-replicas.md}.
 *
 * <p>{@link io.fedcat.server.replica.Feed} is the voter's end, and {@link io.fedcat.server.replica.Subscription} the replica's.
 */
package io.fedcat.server.replica;
