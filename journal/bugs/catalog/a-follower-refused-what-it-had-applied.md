# A follower refused what it had applied

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D1.

Bug D1. Found by an independent test of the nodes.

**How it showed.** The leader died while a follower loaded its snapshot. The other two voters were cleared, one of them led, and neither ever served again. Lost replies stranded a follower in the same way.

**Cause.** The new leader had learnt where the follower's log ended before the load. The library refuses every append that begins below its snapshot, and a leader only steps further back.
It then offered its own, older snapshot, heard "not newer", and began again.

**Fix.** `AppliedPrefix` rewrites each request after the gate has passed it, and the library answers. Let A be the follower's applied index. Of an append that begins below A, the entries up to A are dropped.

1. If a dropped entry is of the request's term and above its commit index, the call fails.
2. If the append ends below A, the library gets a heartbeat whose predecessor is index 0.
3. Otherwise it gets the remaining entries. Their predecessor is A, with the term that the *leader* gives for A.

A snapshot at or below A gets the index 0, which the library answers with "not newer".

**Why it is safe.** A leader counts acknowledgements only for the uncommitted entries of its own term, and rule 1 gives none of those unstored.
Rule 3 has the library compare the two logs at A before it stores anything, so the logs still match wherever they grow. Rule 2 stores and commits nothing.
The library checks the leader's term in every case. Votes, the gate and read rounds go by the disk's position, and never by these replies. The simulation has its own model of Raft, and does not cover this.

**Test.** `CatchingUpTest.aFollowerWhoseLeaderHasSteppedBackBelowItsSnapshotCatchesUp`, with and without a snapshot on the leader.

**Cost.** A leader that has stepped back sends the entries up to A once more. Not measured. No format or protocol changes.
