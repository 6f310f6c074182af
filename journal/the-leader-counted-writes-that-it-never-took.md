# The leader counted writes against its heap that it never took

Part of bug D11. Found while looking for the cause of [D16](writes-queued-behind-a-slow-disk.md).

**How it showed.** Just after an election, a leader said that 589 MiB were in use, and turned commits away. Its heap had 155 MiB in use a minute later.
[An early run](an-outage-on-one-machine.md) of `torture --scenario outage` on a crowded machine had shown the like, amid ten elections.

**Cause.** The leader adds 4 MiB for each change of schema until the next collection. It did so for each attempt, also before it had begun to lead, and also for a retry that shared a place.
A follower sends a write on some twenty times while the leader changes.

**Fix.** A request counts only when it takes a place of its own in the queue.

**Test.** `BatcherTest.onlyARequestThatTakesAPlaceCountsAgainstTheHeap`.

**Cost.** None is known.

## What remains of D11

Before this fix we ran the scenario with the seeds 1 and 7301, at load averages of 60 and 88 on 32 cores. Both failed, with stalls of 5 and 15 s, and no wrong answer or lost commit.
No leader warned of its heap, so that was not the cause there. The runs went through 49 and 42 terms: starved nodes miss the election timeout of 300 ms again and again.
The scenario needs a quiet machine, and a crowded one needs a longer `election_timeout_ms`.

A script now shows this on an idle machine, by pausing each of three voters for up to 0.6 s again and again. They went through 18 terms in 20 s, and through none with an election timeout of 10 s.
