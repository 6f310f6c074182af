# A leader that went wrong served until the next comparison

Bug N150, which is still open. Found by an independent review of the weaknesses that the documents admit.

**How it showed.** A bug was planted by which the leader saves a commit that the other voters refuse. The leader's client was told *saved*, and its cuts showed the commit,
until the leader halted about 100 ms later. A tick in that time would have halted the healthy followers too.

**Cause.** Followers checked each read against the leader's [running hash](running-hash.md), but nobody checked the leader's own reads, its read replicas' or the outcomes of writes.

**A fix that was undone.** In commit `e8526df5`, a leader revealed an entry only once a majority had applied it and reached the same hash. That closed the bug, and passed the simulation.
That commit's version of this file argues why reads stayed linearizable.

But it cost each write one more round trip between voters, and `WriteRoutingLongIT.aLeaderThatPausesOnceIsNotSentCopiesOfAllThatWaits` then failed. Behind links of 350 ms a write took 1.1 s and a burst of 40 took 2.7 s,
and the client sent nearly all of the burst twice. We did not establish why in time. The old bug needs a fault in the leader's own code or memory, and the new one only a slow link, so the fix was undone, and the test left as it is.

**Left to try.** The same fix, with the leader proposing its next entry once the last is applied, and not once it is revealed.

**Test.** `DivergenceIT.aLeaderThatGoesWrongWhileItRunsTellsNobody`, which only `harness/known-issues/run N150` runs, and which is expected to fail.

**What no such fix covers.** The hash covers entries, versions and whether each request was saved. A bit that flips in a node's memory changes none of those, and shows only once it changes an outcome.
A hash of the state cannot close that gap, since the bit may flip after the hash was taken, or in the reply. That takes memory with error correction.
