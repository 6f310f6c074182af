# An endless round stopped its queue

Date: 2027-01-07. Area: workers. Status: open. Ids: N205, N206.

Bugs N205, which is fixed, and N206, which is open. Found by an independent test of the clients.

**How it showed.** A tenant lengthened a segment of its own local log to 1 TiB, which takes no room. In a pool of one core, another tenant's record was not published in 75 s.

**Cause.** The tenant's publisher looked for a frame at every byte. The scheduler charged all that time to the queue of the publishers, whose debt had no limit, and it starts no round
while a queue is in debt. Where a queue has one slot, the round held that too. [A long numeral](a-long-numeral-held-a-pools-slots.md) had done the same.

**Fix.** A queue pays only for the first 5 s of processor time of a round. While rounds that have computed for longer hold all its slots, it opens one more.

**Test.** `SchedulerTest.aRoundThatComputesForEverDoesNotStopItsQueue`.

**Cost.** Rounds that rightly compute for long, such as large folds, can take more than their queue's share, up to its slots. A queue may hold the memory of one more round.

**What remains (N206).** Each endless round keeps a core busy, and its queue waits once until it has earned those 5 s: on one core, 33 s for publishers and 100 s for collectors, and longer for upkeep while movers wait.
One more such round than a queue has slots still stops it. `harness/known-issues/queries/77-many-endless-rounds-stop-a-queue.sh` shows the publishers' case.
At its end `fedcat table health` still called every table healthy, probably because the inspectors were stopped too. We considered three remedies, and built none:

- A round cannot be ended from outside, since an interrupt closes files that others share.
- If every long round gave up its slot, nothing would bound the memory of a backlog of large folds and hand-offs.
- The scanner could refuse a long run of bytes that are no frame. But writers that lose a race leave such runs, of up to 256 MiB each, and saved records follow them.
