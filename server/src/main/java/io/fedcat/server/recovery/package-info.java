/**
 * Asks the other voters what their disks hold, so that the {@link io.fedcat.server.rejoin.RejoinGate} can open. The clause numbers
 * are those of {@code journal/decisions/old-disks.md}.
 */
package io.fedcat.server.recovery;
