# A failed write at the end of a copy made a follower delete its log

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D5.

Bug D5. Found by an independent test of the nodes.

**How it showed.** The last rename of a copy failed on a full disk. The follower was left with its old snapshot and a log that began far beyond it. With room again, it hung at its start.

**Cause.** The library overlooked the failure, loaded the *old* snapshot, and cut the log by the *offered* index. At the next start, the gap threw an exception on a thread whose handler only logs.

**Fix.** [Our own copier](a-damaged-snapshot-spread-to-followers.md) stops the node on any failed write, and unless the copy has become the newest snapshot. The log is whole then.
A node whose log begins beyond its snapshot exits with 70, and says so. A restore now also syncs its snapshot's description, which the library by default does not.
Once a node has started, any exception that escapes on the library's apply thread, or on the one that takes proposals, stops it. The library still only logs one that escapes in its pools of callbacks.

**Test.** `SnapshotCopyTest.aFollowerThatCannotFinishACopyStopsAndKeepsWhatItHad` and `aVoterWhoseSnapshotEndsBeforeItsLogBeginsStops`, and `HaltingExceptionHandlerTest`.

**Cost.** None known.
