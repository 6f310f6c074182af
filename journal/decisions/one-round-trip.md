# A cut in one round trip between zones

Date: 2027-01-05. Area: catalog. Status: decided.

**Question.** With zones 30 ms apart, a cut's p99 was three to four round trips, and some cuts waited 3 s when a zone was lost. Where does the time go, if the quorum needs only one round trip?

**Choice.** A client overlaps up to four requests while replies are prompt. Quorum rounds start every millisecond, however long they take. A client skips a zone in which a node is silent.

**Deciding number.** The p99 fell from 86 to 98 ms to 51 to 57 ms, which is under two round trips. The longest wait in the loss of the leader's zone fell from 1.5 s to 0.47 s.

**Status.** In force, together with [replicas that count the quorum themselves](thin-replicas.md). It overrules the verdict on overlapping requests in [a-replicas-wait.md](../runs/a-replicas-wait.md).

## The three causes

We found all three by reading the code with the round trip in mind. None of them shows on loopback.

1. **A cut waited for its client's previous request.** A client of `zones.json` asks five times a second, and a request took 45 ms. So a fifth of the cuts waited for two requests, and those cuts were the p99.
2. **The round scheduler took distance for trouble.** It counted a round as 10 ms at most, and allowed four in flight. At 30 ms it therefore always fell back to its retry interval of 10 ms.
   A read waited for the next round once on its replica, and again on the voter.
3. **A client walked through a lost zone.** A client that had moved to a node in that zone asked the next node of its ranking, which was often in the same zone. It waited three times longer for each silent node.

## Overlapping requests

| Option | Verdict |
|---|---|
| One request in flight | It is also the client's back-pressure, since waiting cuts merge into one request. But it doubles the tail at a distance |
| Always four in flight | [Tried earlier](../runs/a-replicas-wait.md), and dropped. An overloaded node would get four times the requests. A busy client would also send all four at once, and then wait as long as before |
| **Up to four, spread over a round trip, while the usual reply takes less than three times the quickest reply** | Kept, as `RequestPacer`. The quickest reply measures distance, and the rest is queueing, as in TCP Vegas |
| A client that asks a majority directly | Not built. It would save the hop to a node in the client's own zone, which is 2 ms of 33. Every cut would reach the leader, and a deposed leader would send tables before a revoked grant is noticed. Tidewater nearly meets its target without it |

Overlap changes nothing in how a read is confirmed: each request passes a node's read barrier as before, and no cut joins a request that is already in flight. But two nodes may
serve overlapping requests out of order. So the client handles replies in the order of their requests, and asks again if a reply is older than a cut that it has delivered.
`OverlappingRequestsIT` makes that happen, by holding one request back on the wire.

## Measurements

Each zone had a voter and one or two replicas, on VMs of 4 cores. Times are in milliseconds. No answer was wrong, and no cut failed in a timed window. † marks a void run, whose generator was over 1 ms late.

| `zones.json` for 25 s | p50 | p99 |
|---|---|---|
| `4b3ba48` | 41.7 / 45.6 | 86 / 98 |
| **With thin replicas, at `0f3072a`** | 34.8† / 32.5 | 57† / 51 |
| An earlier round, with clients in a third zone whose machines were starved: `4b3ba48` | 43.0† | 90† |
| The same, with the first two causes removed, and full replicas (`85a4b42`) | 35.3† | 79† |

So the client and the scheduler account for most of the gain in the median. We cannot split the gain in the p99 between them and the replicas, since the machines differed.

| The longest wait for a cut, when a zone is cut off | `4b3ba48` | New |
|---|---|---|
| The leader's zone, at `1fa2eab` | 1,483 / 1,483 | 440 / 444 / 471 |
| A follower's zone, at `0f3072a` | 1,860† | 487 / 485† |
| The leader's zone, with starved machines, before the third cause was removed (`9435231`) | | 2,671† |

No clients were in the lost zone. In the runs that lost the leader, the longest write waited 1.4 to 1.5 s. A first attempt on the starved machines, also before the third cause was removed, had 45 cuts fail and left no report.
Two more runs, in which the zone was cut off only in the last seconds, had longest waits of 573 ms (old) and 537 ms (new).

## Tidewater on separate machines

Three voters of 4 cores and one generator of 8, about 3 ms apart, for 25 s. The systems took turns on each set of machines. The ceiling answers without consensus, to the same client. Cells are p50 / p99 in milliseconds.

| Machines | `4b3ba48` | Overlapping requests (`85a4b42`) | The ceiling | Times the ceiling |
|---|---|---|---|---|
| A, which were starved | 21.6 / 100† | 28.5 / 135† | 15.4 / 344† | 1.9 / 0.4 |
| B | 8.5 / 30† | 8.6 / 28† | 4.9 / 17† | 1.8 / 1.6 |
| C | 15.2 / 60† | 7.6 / 23† | 5.5 / 22† | 1.4 / 1.0 |

| Machines | `4b3ba48` | [Without holding entries back](../runs/earning-their-place.md) too (`1fa2eab`) | The ceiling | Times the ceiling |
|---|---|---|---|---|
| B | 7.9 / 26 | 6.4 / 22 | 3.8 / 16 | 1.7 / 1.4 |
| B | 13.2 / 52† | 7.3 / 22 | 2.9 / 12 | **2.5** / 1.9 |
| C | 10.5 / 146 | 8.5 / 29† | 4.7 / 21 | 1.8 / 1.4 |
| C | 9.2 / 28† | 9.2 / 30† | 5.3 / 55† | 1.7 / 0.5 |

The target is twice the ceiling. The p99 met it in every run, and the median in six of seven. A cut makes two trips where the ceiling makes one, so the median will stay close to that line.

## Wrong guesses, and what is left

- We had dropped overlapping requests because they gained a tenth on VMs 3 ms apart. The gain grows with the share of cuts that find a request in flight, and so with distance.
- For the first 10 s of each window the p99 was near 60 ms, and later near 45. We take those to be clients that began at a node in another zone and had not yet moved home, but have not shown it.
