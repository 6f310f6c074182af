# A leader's damaged snapshot spread to its followers

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D3.

Bug D3. Found by an independent test of the nodes, and by the check of the promises.

**How it showed.** One bit flipped in the leader's snapshot. A follower that copied it deleted its own good one, and exited with 70 at every start, also after it was emptied. A failed sync of a copy went unnoticed too.

**Cause.** The library's copier checks nothing, and closes each file quietly.

**Fix.** `SnapshotDownload` now copies snapshots itself, on one thread. Every file ends with its CRC32C, the description lists those, and its own checksum covers the list.
A file is kept from an earlier attempt, or linked from the node's own snapshot, only if reading it whole gives the listed checksum. Otherwise it is written as `NAME.part`, synced, checked and renamed.
Only then does the copy replace anything. A failed local write stops the node.

A bad checksum fails the attempt with a code of its own. `SnapshotRepair` on the leader then checks its files, and writes a new snapshot from memory. If no entry has been applied since the bad one,
the library takes no new snapshot, so the catalog's file is written again in place. If the files are still bad, as a file of history will be, the leader logs an error and hands over.
It first leads for ten seconds. Our first version did not wait, and two voters with bad history then handed over twenty times a second, while the catalog clock hardly moved.
It does not halt: its heap may be the only good copy, and a voter that is cleared may still lag.

**Test.** `SnapshotCopyTest.aLeaderRepairsItsSnapshotAndTheFollowerCopiesOnlyTheSoundOne`, and `SnapshotStoreTest`.

**Cost.** The disk format changes. A follower reads each file of a copy once more, and each that it already has. While a leader's history is bad and a follower needs it, each attempt costs a snapshot, at most one a second for each follower, and the leader may change every ten seconds.
None of this was measured. A leader whose description cannot be parsed still halts.
