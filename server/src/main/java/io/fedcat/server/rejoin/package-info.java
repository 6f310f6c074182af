/**
 * Keeps a voter with an old or empty disk from undoing what it once helped to save.
 *
 * <p>Raft assumes that a disk never goes back, and a disk cannot show its own age. So every voter starts closed, and
 * learns what it may have promised before: from its {@link io.fedcat.server.rejoin.Witness}, if a majority confirms that the
 * witness is current, and otherwise from all the other voters. The clause numbers in this package are those of {@code journal/decisions/old-disks.md}.
 */
package io.fedcat.server.rejoin;
