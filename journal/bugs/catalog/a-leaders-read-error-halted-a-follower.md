# A leader's read error halted its follower

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D4.

Bug D4. Found by an independent test of the nodes.

**How it showed.** The leader could not read a file of its snapshot. The healthy follower exited with 70, and the leader went on.

**Cause.** The leader answers with `EIO`, and the library takes any `EIO` in a copy for a fault of the follower's own disk.

**Fix.** `SnapshotSender` reports it as a damaged snapshot, and the leader repairs that [as it does a bad checksum](a-damaged-snapshot-spread-to-followers.md).

**Test.** `SnapshotCopyTest.aLeaderRepairsItsSnapshotAndTheFollowerCopiesOnlyTheSoundOne`, with `UNREADABLE_FILE`.

**Cost.** None beyond that fix's.
