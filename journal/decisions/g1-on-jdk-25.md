# G1 on JDK 25

Date: 2027-01-10. Area: catalog. Status: decided.

**Question.** Which collector holds a cut's p99 at 10 ms with a million tables, on three nodes of 6 cores? The launcher [chose ZGC](generational-zgc.md) on JDK 25, and a trial of 30 s had given 11 ms with it.

**Choice.** G1, with compact object headers on JDK 25. The image is based on JDK 25, and the chart touches a node's heap at the start.

**Deciding number.** A p99 of 20 ms on G1, 68 on ZGC and 74 on generational Shenandoah. **The target of 10 ms is missed.**

## The runs

`estate-million.json` with `--thin-readers --backups --node-cores 6`, touched heaps of 12 GiB and JDK 25, on 32 cores of an EPYC VM. Each is **one valid run of 90 s**, so history was never full.
No cut failed, and no answer was wrong among 24 million.

| | G1 | ZGC | Shenandoah |
|---|--:|--:|--:|
| Cuts: p50; p99; p99.9, ms | 3.0; 19.7; 58 | 4.8; 68; 140 | 4.2; 74; 159 |
| The best, the median and the worst second's p99 | 12; 17; 68 | 7.4; 29; 190 | 7.6; 22; 223 |
| A node's cores | 4.0 | 4.4 to 4.5 | 4.4 to 4.7 |
| Of them the event loops; applying; the collector; snapshots | 2.5; 0.41; 0.25; 0.21 | 2.8; 0.54; 0.26; 0.24 | 2.7; 0.54; 0.30; 0.23 |
| Pauses | 5 a second of 6.3 ms, and up to 62 | | 0.1 ms |

Every 5 s, a script gave the nodes' threads another placement. So the totals above mix six, and these are each placement's median second, of twelve.

| Placement | G1 | ZGC | Shenandoah |
|---|--:|--:|--:|
| Loops pinned, as a busy node has them | 17 | 26 | 72 |
| Not pinned | 17 | 73 | 34 |
| Pinned; the collector at nice 7 and other background work at 12 | 17 | 20 | 30 |
| The same, not pinned | 18 | 56 | 18 |
| The same, and loops at nice 4 | 17 | 49 | 22 |
| Not pinned; background work under `SCHED_IDLE` | 15 | 18 | 14 |

Which seconds met a major cycle matters more than the placement does. `SCHED_IDLE` was best with each collector, and is not built: a process without privilege cannot undo it,
and beside busy neighbours its collector and snapshots would starve.

An earlier run on ZGC, which was void, had faults. Its median second was 63 ms before them. With a follower killed, the other two had a p99 of 0.4 to 1.7 s until it served, 39 s later.
No gap in cuts was over 80 ms, but 0.2% of all cuts failed, and commits stood still for 1.15 s when the leader froze. **Faults at this load have not been run on G1.**

## Why the trial had 11 ms

We do not know. It ran just after a restart, without backups, one-shot clients or writes to idle tables, and its readers had half the connections and never asked twice. The generator took 7 cores in place of 10, on what are probably 16 real ones.

## What is left

With G1 the p99 is one young pause and its backlog, since a node stands still for 3.5% of the time. The pauses follow the busy tables, so mapping idle tables and flattening claims would not shorten them, and neither was built.
They would shorten ZGC's major cycles, which took 6 to 15 s. To try next, in this order:

- `-XX:MaxNewSize=64m` or `96m`, for pauses of 3 to 4 ms. [A small young generation harms an overloaded node](short-pauses.md#what-it-cost-a-large-catalog), so it needs a run with faults.
- `-XX:G1MixedGCCountTarget=32`, for the p99.9.
- `-Dfedcat.crowded=true`. At 4.0 of 6 cores a node is just short of gathering its reads, and each request wakes a loop.

A shorter path for one table's cut was not built either. One node with a tenth of the cuts and a quarter of the commits, on a crowded Xeon, had this profile:

| Share of the node | |
|--:|---|
| 25% | the kernel: sending, receiving and waiting for sockets |
| 8% | encoding and copying the tables |
| 2.6% | decoding and queueing the requests for cuts |
| 2% | looking tables up ahead |
| 10% | the loops' part in writes |
| 3.6% | retention queries, of which reading the history's files is 0.6 |

The short path could take perhaps half of the third line. Mapping the history could take the 0.6.
