# Admission control

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** What must nodes and clients do, so that an overload or a long outage does not turn into a collapse?
> **Choice.** Bounded queues in an order of priority, one rule that tells a burst from a lasting overload, and a retry budget in the client. [docs/admission.md](../../docs/admission.md) states the design.
> **Deciding number.** An independent review killed two voters for 30 s under the Fleet's load. Leadership then changed about 50 times in a minute, and two thirds of the cuts failed until the load ended.
> **Status.** In force, but [throttling.md](throttling.md) replaces the shorter queue of a lasting overload. It overrules the timing of [overload.md](overload.md), and narrows the spreading of movers in [bursts-of-commits.md](bursts-of-commits.md).

## The problem

The nodes and the client had fourteen mechanisms against overload, and the review's outage got past all of them. Reading them again showed three gaps.

1. **Nothing bounded a client's retries.** During an outage each client asked node after node, and hedged while the earlier nodes stayed silent. So when service returned, each
   client had a copy of five seconds' worth of cuts waiting at several nodes, and connections to most of the others.
2. **Two parties each waited to see whether an overload was real.** A node took five seconds to call an overload lasting. The client then waited for half its timeout more. Callers heard
   of an overload only after 10 to 20 s.
3. **Movers yielded to readers that were not there.** 2,048 aligned hand-offs lagged 8 s on a catalog that served no cut.

The restarted voters also had to load ten minutes of history into their heaps. That cause is [removed separately](history-on-disk.md).

## What changed

| Before | Now |
|---|---|
| Unlimited retries and hedges | A token bucket in each client. Without tokens, a call makes one attempt at a time. |
| The node shortened its queue in five steps over 5 s, and the client kept its own account of pauses (`Shedding`) | The node has two states, a burst and a lasting overload, and changes after 1 s. The client keeps no account, and `Shedding` is deleted. |
| The leader always spread a burst of movers | It does so only while the voters' quorum rounds are for over 2,000 reads a second. |
| At most 8 full log entries under way, which allows 41,000 commits a second if an entry takes 50 ms | At most 24. |

The price of the second row is that a cold cluster which a crowd overwhelms for more than a second now fails some cuts, where it used to serve them seconds late.
A caller that prefers to wait says so with a longer timeout.

## Options that we only reasoned about

- **Credits that the leader grants to each connection,** in place of refusals. The client's fixed windows already bound what is under way, and once a retry shared the place of its first attempt,
  the leader's queue no longer filled at the Fleet's peak. Credits would have added a message and a state for no refusal avoided.
- **A fixed rate for movers, or a queue that drains in a fixed time.** Either would have replaced the rate that ramps up. But one table of 16,384 lanes needs 546 hand-offs a second for ever, and a client's window hides
  from the leader how large a burst is, so both would cap a steady load.
- **One budget for both retries and shedding,** so that a cut fails when the tokens run out. An outage empties the bucket, so the first refusal after it would fail cuts that could have been served.

## Measurements

† marks a void run, whose generator was over 1 ms late. No answer was wrong in any run.

### On one machine

The old commit `4b3ba48` and the new `e08bddb2` took turns on a machine of 32 cores whose host was busy. Each cell has its three runs in order. The windows were 10 to 30 s.

| Work | Old | New |
|---|---|---|
| `aligned.json`: hand-off lag p99, s | 8.0 / 8.0 / 8.0 | 1.2 / 1.0 / 1.1 |
| `aligned-beside-readers.json`: cut p99, ms | 12.4† / 2.1 / 2.6 | 9.2† / 2.1 / 3.2 |
| The same: hand-off lag p99, s | 3.8 / 3.8 / 3.8 | 3.8 / 3.8 / 3.8 |
| `tidewater.json`: cut p99, ms | 10.8† / 17.3† / 1.6 | 14.2† / 2.0 / 4.1 |
| `tidewater-failover.json`, the new being `2c3dcaa5`: cut p99, ms, with no failed cut | 5.9 / 4.7 / 22.7† | 5.4 / 5.4 / 49.2† |
| `commits.json` on 2 cores: hand-offs/s | 49,668 / 50,978 / 60,998 | 46,507 / 54,339 / 47,147 |
| `twice-at-once.json` on 1 core, from the third second: thousands of cuts served in a second | 80 to 114† / 9 to 115† / 94 to 126 | 55 to 86† / 67 to 106 / 73 to 104 |
| The same: the worst second's p99 of a refusal's wait, ms | 260† / 6,128† / 276 | 365† / 309 / 274 |

The host's noise is larger than any difference on Tidewater. The short rate of hand-offs is 8% lower by the medians, which may be the price of writing history and hashing entries.

The overload offered 480,000 cuts a second. We did not search for the capacity, and the load was nearer four times than twice what was served. In two of the old runs refusals were quick from the start,
so we take it that the warm-up had already put their clients into shedding. The other old run shows a real onset: as few as 9,000 cuts a second, with refusals after 6 s. The new code had no such onset in any run.
But **it serves about 15% fewer cuts once the overload has settled.** A client now asks three nodes before each rest, where it used to presume that one spoke for all, and we suspect those refusals. We have not profiled it.

### On separate machines

One run each, of `4b3ba48` and `b225de25`, on virtual machines 3 ms apart. Voters had 8 cores and read replicas 4. All four runs are void, because their generators were 2 to 3 ms late.

| The Fleet on 3 voters and 9 replicas; after 11 minutes the leader and a follower are killed for 30 s | Old† | New† | Target |
|---|---|---|---|
| From their restart until 99% of each second's cuts are served | 53 s | 13 s | 10 s |
| Leaders elected after the restart | 3 | 2 | 3 |
| Until hand-offs are on time again | over 58 s | 28 s | 30 s |
| A lone voter's restart, until it serves | 15.8 s | 9.1 s | 5 s |

The storm of 50 elections, which the review saw with 21 replicas, did not appear with 9 on either commit. A restart now spends about half its time loading 100,000 tables and their claims, and half replaying the log.

| `fleet-peak-writers.json` on 3 voters and 3 replicas | Old†, heaps of 12 GiB | New†, heaps of 4 GiB |
|---|---|---|
| Commits/s | about 50,000, falling to 30,000 in the eighth minute | 49,517 for 15 minutes; the slowest minute had 45,609 |
| The end | a write starved until its id was forgotten, at 480 s | every write got its outcome |

The longest write of the new run waited 333 s, against a target of 5. The p99 was under 0.8 s for every kind but corrections, which had 9 s. They are now timed from when they fall due, and the benchmark
sends one table's corrections one at a time, so we take that wait for its own queue. [A later run](retention-updates.md#the-fleets-peak-writers) confirmed that.
