# Readers and writers together

Date: 2027-01-08. Area: catalog. Status: in use.

The writers keep up, but **the Estate's cut p99 of 10 ms is missed.** [The last runs](../runs/the-catalog-at-147daedd.md) compare the result with `3e28f9b0`.

## The problem

`workloads/estate.json` offers 200,000 mostly cold cuts and 36,000 commits a second to three nodes of 4 cores. `3e28f9b0` saved 16,400 commits a second,
refused 769,090 writes, and let some starve until their ids were forgotten. Its cut p99 was 198 ms, on a Xeon.

All figures below are single runs on VMs with an AMD EPYC, over loopback, with backups on, 12 s of warm-up and windows of 18 to 60 s. `harness/profile` made them.
† marks a run in which the host withheld 5 to 12% of the processor time. No answer of fedcat's was wrong.

## Why commits were held back

We suspected `MoverRateLimiter`. It is not the cause on the Estate, whose commits are mostly publishes. There were three causes.

1. **The apply thread was starved.** Four event loops that never rest left it 0.41 of a core, and it waited for another 0.49. At 30 µs a commit, that is 14,000 a second.
   With two loops it got 0.7. Now, while it waits for over a quarter of the time, the loops keep off one core.
   We kept a loop for each core, since a catalog with few commits can use them all. Lowering the loops' priority cannot be undone without privileges, and would also put them behind other processes.
2. **Without security, writes shared the cuts' line.** The line for writes had the name `""`, which "no principal has". All clients of an unsecured node have it. So each write waited
   behind 100 to 300 ms of cuts. We found that last, by asking why publishes lagged by a second when none was refused.
3. **A refused write started afresh,** in a lottery with all new ones. See below.

`MoverRateLimiter` seems to have capped `commits.json`, by the code and a unit test. Each fold takes a cut, so from some 24,000 hand-offs a second the workers' own cuts made the catalog "busy". The limiter had counted nothing until then,
took the steady rate for a burst, and held it back until the cuts fell off again. The new code saved 45,553 a second at a p99 of 152 ms, with a quarter of the leader idle, against 48,750 for `3e28f9b0` and 41,179 for ZooKeeper.
It now counts movers all the time. Three voters of two cores then saved **58,838** a second, at a p99 of 36 ms, with some further gains of the state machine.
That is 1.2 times `3e28f9b0` and 1.4 times ZooKeeper, from another VM and not in turn, so **twice either is missed**. The leader used these cores: loops 0.66, applying 0.47, peers 0.23. The workload has only 1,024 requests under way, so the time for one sets the rate.
On one voter of two cores, where the generator was the limit, that changed nothing: 42,637 a second before, 41,563 after, and 32,250 for `3e28f9b0`, at 32, 34 and 41 µs of the node for each.

| The Estate | JDK and collector | Loops | Commits/s | Refused | Publish lag p99, s | Cut p50; p99, ms |
|---|---|--:|--:|--:|--:|--:|
| Old state machine, loops pinned | 25, ZGC | 4 | 12,016 | 392,346 | 6.7 | 81; 356 |
| | 25, ZGC | 3 | 24,963 | 30,243 | 1.4 | 123; 713 |
| | 17, G1 as shipped | 2 | 28,860 | 14 | 1.1 | 152; 403 |
| | 25, generational Shenandoah | 2 | 22,967 | 1,121 | 2.2 | 189; 799 |
| Packed tables, loops that yield† | 17, G1 with 4 GiB young | 4 | 31,675 | 0 | 1.2 | 105; 864 |
| † | 25, generational Shenandoah | 4 | 26,226 | 553 | 1.1 | 167; 1,130 |
| With three faults† | 25, G1 with 4 GiB young | 3 | 32,688 | not noted | 3.8 | 100; 3,342 |

All seven still had the second cause. Without it, `estate-restarts.json` saved 35,000 to 38,000 commits a second and failed no cut, at a p99 of 430 ms.
 A publisher that lags merges its periods, so fewer than 36,000 are saved even when none is refused.

## A place in line

| Option | Verdict |
|---|---|
| Go by the age of the request's id | It needs no memory and survives a change of leader. But the sender chooses that age. |
| Numbered tickets, or placeholders in the queue | Exact, but clients that never come back hold places, and a flooded table's tickets would shut the others out. |
| **Room that grows with the time since the first refusal** | Built, as `RefusedWrites`. A full queue settles at the level that admits only the oldest. |

Only a table's first waiting request may use the reserve, so floods that have waited long still leave room for a quiet table. A new leader knows no ages.

## The roofline of a cut, and why the p99 is missed

A follower's loops took 1.88 cores for 67,000 cuts a second, which clients had merged into 32,000 requests†.

| Part | Share | µs |
|---|--:|--:|
| `send`, which on loopback includes the client's half of TCP and waking it | 34% | 20 a request |
| `recv` and `epoll` | 12% | 7 a request |
| Encoding tables that have changed | 11% | 3 a cut |
| Finding the table | 6% | 1.7 a cut |
| The rest: copying 2.4 kB three times, parsing, queues | 37% | 10 a cut |

A client asks every 30 ms, so at a p99 of 10 ms hardly any cuts are merged. The kernel alone would then take 1.8 cores of each node, and the loops 2.8 or more. Applying takes 0.46, and collection, rounds,
snapshots and queries 0.9. That is more than four cores. So the nodes settle where enough cuts are merged, at waits of 100 to 300 ms. The review's floor of 9 µs came from a server in C, on another machine.
A cut makes the two system calls that it must. The generator is near its end too: its readers' cores were 56 to 68% busy with merged cuts.

What would close the gap, in the order that we would try it:

1. Run it with read replicas, or with the clients on other machines, where a node does not pay for their half of TCP.
2. Write a reply straight into the socket's buffer, and keep a busy table's columns, mappings and manifests encoded across its publishes.
3. Have a client that is asked every 30 ms gather for a few milliseconds. It gains only a tenth, and costs most of the 10 ms.

## The collector

| Setting | Pauses | Cores for collecting | Verdict |
|---|---|--:|---|
| G1 as shipped, old state machine | 14 to 26 ms, 4 to 9% of the time | 0.3 to 0.7 | Stays. |
| G1 with 4 GiB young | 104 to 143 ms, 1 to 2% of the time | 0.2 | We hoped that the same tables would survive, however long the interval. They do not. |
| Generational Shenandoah | at most 3 ms | 0.2 to 0.4 | A fifth fewer commits in both pairs of runs. |
| ZGC | not logged | 0.2 to 0.6 | It had no huge pages here. It stays the default of `server` on JDK 25, since no run compares it fairly. |

No default changed: on saturated nodes, none of these decides the p99.

## Smaller changes

Their own gains were not measured apart, except where a figure is given. The shares are of a node's loops, at a tenth of the Estate.

| Change | Why | Gain |
|---|---|---|
| One object and one change of thread for a write; outcomes without Jackson, on both ends; entries at least 3 ms apart once they hold eight requests | Answering took 6.7%, of which Jackson had 1.8 | With the next two, on four shared cores: 24,280 hand-offs a second against 22,109, and 49 µs of the leader for each against 52 |
| CRC-32C on each append, and no CRC-64 from level 12 on | An earlier trial: 1.8 µs on a follower | A follower's inbox fell from 0.05 of a core to under 0.03 |
| Old segments are deleted in the background | Each held up the log for 30 ms | |
| `WholeTables`, a ring of recent encodings | A table is fifty cache misses | None that we could measure: encoding was about 16% of the loops before and after. Busy tables change before they are asked for again, and quiet ones are now packed anyway. |
| A new client opens two connections in place of four | New connections took a tenth | `bursts.json`: p99 10.1 ms, and 14 in the worst second; 23 was reported before, on another machine |
| Renewals gather for a fiftieth of the lifetime | By reckoning, 1,600 requests of JSON a second become 160 | |
| A leader of many commits gets fewer readers | It had 3.75 cores against the followers' 3.33 and 3.40, though part of that was a scan of its tables | 3.12 against 3.29 and 3.35† |
| The leader does not outpace the followers for surplus replicas | It answers without a round, so it always looked twice as quick | |

The checksum is a protobuf field at the message's end, which `3e28f9b0` passes over. An append without it must have the library's checksums, so none goes unchecked while releases are mixed.

## Faults

In the last run above, on nodes that were saturated before any fault:

| Fault | No cut for, ms | No commit for, ms | Afterwards |
|---|--:|--:|---|
| The leader is killed | 131 | 408 | The p99 stayed at 200 to 470 ms. |
| The leader is frozen for 5 s | **2,250** | 3,857 | **49,909 cuts failed.** We did not find out why the election took so long. |
| A follower is emptied | 3 | 258 | The p99 stayed at 200 to 550 ms. |

`estate-faults.json` and `million-writers.json` are written, and have not been run. With a million tables on one node, each request of the console took 1 to 23 ms.

## Not built: feeding replicas only what they read

A replica caches every table that was ever read, so a filter alone would save little. The voter could keep, for each series of pulls, the names that it has sent. It would invalidate a table, and forget its name, once the
deltas since outweigh the table. That needs no count of reads. A replica must then drop the late replies of an old series, whose filter lacks tables that it has cached since. By our estimate, filtering costs the voter as much
processor time as it saves, so the gain is bandwidth and the replica's time.
