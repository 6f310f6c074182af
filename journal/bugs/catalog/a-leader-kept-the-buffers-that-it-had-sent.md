# A leader kept the buffers that it had sent

Date: 2027-01-06. Area: catalog. Status: fixed.

Found by `FullHeapIT.whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain`, which failed now and then.

**How it showed.** The leader, with a heap of 128 MiB, ran out of memory on the last large commits, which its followers applied.

**Cause.** The Raft library keeps the buffers in which it sends entries for reuse, up to 256 for each thread, and they stay as large as they have grown. In a heap dump they took 24 MiB, and more in whole regions of the heap. No budget counted them.

**Fix.** `RaftNode` turns that reuse off.

**Test.** The same one, unchanged.

**Cost.** The leader allocates a buffer for each message with entries. Speed was not measured.
