# The leader counted writes against its heap that it never took

Date: 2027-01-06. Area: catalog. Status: fixed.

Part of bug D11. Found while looking for the cause of [D16](writes-queued-behind-a-slow-disk.md).

**How it showed.** Just after an election, a leader said that 589 MiB were in use, and turned commits away. Its heap had 155 MiB in use a minute later.
[An early run](../../runs/an-outage-on-one-machine.md) of `torture --scenario outage` on a crowded machine had shown the like, amid ten elections.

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

### Why the stop stays

A voter that is starved and one that is frozen for good look the same until the first one wakes. So to hold no election through pauses of 0.6 s, voters must wait longer than that before they replace any leader,
and most of the second that a real failover may take is gone. That is the trade that `election_timeout_ms` leaves to the operator, and no default serves both.

A timeout that adapts could make that trade by itself, and that is not impossible. The followers' tolerance already doubles with each election, but only up to about the election timeout.
[One attempt](../../decisions/quick-elections.md#needless-elections) to remember pauses of up to 200 ms spared most elections, but helped no client and made real failovers 100 ms slower.
We have not tried to stretch the election timeout itself, which also decides when a leader steps down and when it takes a voter for dead. Needless elections [harm no data](../../decisions/overload-stops-service-but-harms-no-data.md), and the script's cluster serves again once its pauses end.
