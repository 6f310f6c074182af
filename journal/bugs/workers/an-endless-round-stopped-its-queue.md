# An endless round stopped its queue

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N205, N206.

Bugs N205 and N206. Found by an independent test of the clients.

**How it showed.** A tenant lengthened a segment of its own local log to 1 TiB, which takes no room. In a pool of one core, another tenant's record was not published in 75 s.

**Cause.** The tenant's publisher looked for a frame at every byte. The scheduler charged all that time to the queue of the publishers, whose debt had no limit, and it starts no round
while a queue is in debt. Where a queue has one slot, the round held that too. [A long numeral](a-long-numeral-held-a-pools-slots.md) had done the same.

**Fix.** A queue pays only for the first 5 s of processor time of a round. While rounds that have computed for longer hold all its slots, it opens one more.

**Test.** `SchedulerTest.aRoundThatComputesForEverDoesNotStopItsQueue`.

**Cost.** Rounds that rightly compute for long, such as large folds, can take more than their queue's share, up to its slots. A queue may hold the memory of one more round.

**What that left (N206).** Each endless round keeps a core busy, and its queue waits once until it has earned those 5 s: on one core, 33 s for publishers and 100 s for collectors, and longer for upkeep while movers wait.
One more such round than a queue has slots still stops it. Nine such logs showed it for the publishers.
At the end `fedcat table health` still called every table healthy, probably because the inspectors were stopped too. We considered three remedies, and at first built none:

- A round cannot be ended from outside, since an interrupt closes files that others share.
- If every long round gave up its slot, nothing would bound the memory of a backlog of large folds and hand-offs.
- The scanner could refuse a long run of bytes that are no frame. But writers that lose a race leave such runs, of up to 256 MiB each, and saved records follow them.

**The fix of N206**, on 2027-01-09, is the third remedy with room for those runs. `ScanBudget` refuses a segment of over 2 GiB at once. It also ends a scan that has read 4 GiB in vain,
over all its segments, since false headers that overlap make a small file as costly. Sound frames add to the budget, but holes inside them do not. Neither refusal counts as lost data,
so no salvage gives anything up, and a system property raises both limits. The scanner also skips to the next byte at which a header may begin.
The tests are `DamagedLogTest.aSegmentThatWasLengthenedIsRefusedUntilItIsCutBack` and `falseHeadersThatOverlapAreNotAllChecked`.
A forged log still costs each of its rounds a few seconds. A lane stops if eight appends of the largest size race for one segment, until the property is raised.

**Any number of endless rounds.** One more than a queue has slots still stopped it, though no input is known that makes one. A queue now opens a further slot whenever every round that holds one is overlong and a minute old, and half of the heap is free.
So a backlog of large folds gains at most one slot a minute, and none once it fills the heap. The test is `SchedulerTest.norDoMoreOfThemThanItHasSlots`.
