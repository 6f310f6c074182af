# A flipped bit erased the rest of a voter's log

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: A11.

Bug A11. Found by an independent test of the nodes.

**How it showed.** A sole voter saved 100 commits and rebooted with one bit of its log flipped. It cut the log there without a word, and served version 23.

**Cause.** A start took whatever followed the last whole record for a write that a crash had torn. Nothing told the two apart.

**Fix.** The file `log-end`, beside `log/`, holds an index that the durable log has reached. It is raised after each append's sync, and lowered and synced
before each cut, so it never leads the log and a power loss raises no false alarm. If the whole records end below it, the node changes no segment,
exits with 70 and names the ways on. Otherwise it keeps every whole record, and warns of the bytes that it cuts.
The file never says where to cut: only a sole voter syncs it with each append, so elsewhere it may lag behind saved commits. There a loss that it misses makes an old disk, which [the gate](../../decisions/old-disks.md) handles.
If the file itself is damaged, the node goes on unless bytes would be cut.

A directory that holds a node's files but no `identity.json` now also ends the node with 70. Any other directory that is not empty is still a mistake, with status 1.

**Test.** `SegmentLogTest.aLogThatLostRecordsWhichItHadSyncedIsRefusedAndLeftAlone` and the three tests after it, `SyncsTest.aSoleVoterAlsoSyncsHowFarItsLogWent`, and
`DataDirectoryTest.aMissingIdentityIsDamageOnlyAmongTheFilesOfANode`. `aTornTailIsDroppedWhereverItIsTorn` used to tear an append that had returned, which is damage. It now tears one that has not.
`SyncsLongIT` lets the bytes of this one file lag on a voter that is not alone.

**Cost.** One more small write for each append, and on a sole voter one more sync. Neither was measured. A bad record now stops its node even if the other voters have it,
and so can a copy that was made file by file from a running node.
