# A leader that went wrong served until the next comparison

Date: 2027-01-07. Area: catalog. Status: fixed.

Bug N150. Found by an independent review of the weaknesses that the documents admit.

**How it showed.** A bug was planted by which the leader saves a commit that the other voters refuse. The leader's client was told *saved*, and its cuts showed the commit,
until the leader halted about 100 ms later. A tick in that time would have halted the healthy followers too.

**Cause.** Followers checked each read against the leader's [running hash](../../decisions/running-hash.md), but nobody checked the leader's own reads, its read replicas' or the outcomes of writes.

**Fix.** A leader now reveals an entry only once a majority of its voters, itself included, have applied it and reached the same hash. As it begins to apply an entry, it asks each voter for its hash there.
Outcomes, cuts, replicas' pulls and the version in a tick all go by the revealed entry, so one rule covers them. A leader that stops leading fails the writes that wait, and their retries get the first outcome.

**Why reads stay linearizable.** Rounds are counted as before. Their argument needs only that no node shows an entry before a leader has revealed it, and that a leader never reports less than it has revealed.
It never needed revealing to be prompt: to every other node, a leader that waits for hashes is a leader whose apply thread is slow, which the simulation has always dealt. Four details matter.

- A new leader confirms nothing until an entry of its own term is revealed, and that entry lies beyond all that earlier leaders revealed.
- A leader may now be ahead of what it has revealed, as followers always were, and its barrier serves the confirmed entry. If it no longer holds that catalog, it serves the one that it revealed last. That is later, and no read can go back from it.
- The question tells a follower that the entry is committed, as a round's answer does. The follower takes that only from the leader that it follows.
- A leader that is handing over reveals nothing, so it no longer answers for the entries that it still applies.

We did not compare hashes in the read round instead. That would have made each read on the leader wait for a follower to apply, and left the outcomes of writes unchecked.

**The first version was undone.** In commit `e8526df5`, the leader also kept its next entry back until an earlier one was revealed. Behind links of 350 ms, a burst of writes then waited for two round trips before it began its own two,
the client sent copies, and `WriteRoutingLongIT.aLeaderThatPausesOnceIsNotSentCopiesOfAllThatWaits` failed. An entry now makes room once it is applied, and the test passes unchanged:
in a trial, the nodes took 54 requests with that change and 91 without, where the test allows 79. When an entry is proposed has no bearing on what is revealed.
At most twice as many entries may be unanswered as may be unapplied, so they cannot pile up behind followers that store but do not apply.

**Test.** `BatcherTest.anAppliedEntryMakesRoomUntilTooManyWaitToBeRevealed`, and `DivergenceIT.aLeaderThatGoesWrongWhileItRunsTellsNobody` on real processes. In the simulation, `CorroborationTest` and `RandomWalksTest.noPromiseBreaksWhileLeadersWaitForMatchingHashes`.

**Cost.** A write takes one more round trip between voters, and so does a failover. Each entry costs one more message to each follower. A read waits for nothing new.
Writes need a majority that applies, and not only one that stores: while a needed follower replays its log after a restart, they wait, and a new leader serves nothing.

**What remains.** The hash covers entries, versions and whether each request was saved. A bit that flips in a node's memory changes none of those, and shows only once it changes an outcome.
A hash of the state cannot close that gap, since the bit may flip after the hash was taken, or in the reply. That takes memory with error correction.
A voter that has copied the leader's snapshot has copied its hash too, so it is no independent witness of the entries in it.
