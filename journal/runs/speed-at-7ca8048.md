# Speed at 7ca8048

Date: 2027-01-08. Area: catalog. Status: past.

> Except for [the capacity tables](#capacity-and-commits), these runs predate a correction of [the benchmark](../../docs/benchmark.md). Their capacities are the better of two tries of 3 s, their rates of hand-offs did not last, and etcd had slower
> failure detection than fedcat. With equal settings, an independent audit measured etcd's p99 under faults at 12.5 ms. [status.md](targets-at-3e28f9b0.md#sustained-commits-outages-and-overload) has the newer figures, and [the journal](a-fair-yardstick.md#the-comparison-repeated) the newer comparison.

The figures are those of commit `7ca8048`, with its default settings and fsync on. The systems took turns on one machine, in
three rounds. **Each cell has all its runs, in order.** † marks a void run, whose generator was over 1 ms late at p99: it is
shown, but proves nothing. The host was busy for the first half of round 1, and round 3 ran on another machine. Every answer was checked, and none of fedcat's was wrong.

[benchmark.md](../../docs/benchmark.md) says what is timed and checked, and how the other systems are set up.
[workloads.md](the-range-at-7ca8048.md) goes across the rest of the workload format, and [scaling.md](the-fleet-on-many-machines.md) onto separate machines.

## Against our targets

The worst run decides. Ratios are taken within a round. The windows were shorter than the workloads say: see [the end](#to-repeat-it).

| Work | Target | Result | |
|---|---|---|---|
| Tidewater | cut p99 of 4 ms | 3.5 / 1.5 / 1.3 | reached |
| | p99.9 of 15 ms | 6.2 / 4.0 / 6.9 | reached |
| | no failed cut | 0 / 0 / 0 | reached |
| | publish lag p99 of 50 ms | 13 / 7.2 / 8.8 | reached |
| Tidewater, cold | cut p99 of 10 ms | 3.3 / 2.3 / 1.2 | reached |
| Capacity, from tries of 3 s | 10 times etcd | 19.0 / 20.7 / 19.0 | reached |
| Capacity, [held for 60 s](#capacity-and-commits) at `1fa2eab` | 4 times ZooKeeper (at first, 3 times) | 3.03 / 2.80 / 2.38 | both **missed** |
| | 75% of the ceiling (at first, half) | 92% / 91% / 78% | reached; 75% is **missed** without thread pinning |
| Fenced hand-offs | 1.5 times ZooKeeper | 1.64 / 1.51 / 1.31 | **missed** in one run of three |
| Tidewater beside 4,000 commits/s | cut p99 of 10 ms | 2.1 / 2.4 / 1.5 | reached |
| A leader killed, frozen or cut off | 1 s without cuts | 161 / 191 / 32 ms | reached |
| | 1 s without commits | 182 / 248 / 148 ms | reached |
| | 1.5 s for any cut | 307 / 276 / 83 ms | reached |
| A follower killed, frozen or cut off | 250 ms for any cut | 37 / 25 / 38 ms | reached |
| Any of these faults | no failed cut | 0 / 0 / 0 | reached |
| | no stall when the node returns | no later second's p99 was over 7.5 / 6.5 / 19 ms | reached |
| Memory on Tidewater | 1 GiB a node | 545† / 411 MiB at most, in two runs of 30 minutes | reached |
| | flat from minute 12 to 30 | from 398 to 545 MiB†, [after the machine stood still](#memory); from 355 to 365 | **missed** in the void run |
| Offered twice its capacity, [after the onset](#overload) | serves 80% of capacity | 100% / 90% / 98% | reached |
| | refuses the rest quickly, with a hint | p50 0.09 / 0.09 / 0.07 ms, p99 236 / 230 / 255 ms | reached, but **not in the first 10 to 20 s** |
| | commits, renewals and the leader survive | 0 / 0 / 0 commits refused, and 0 / 0 / 1 elections | **missed** in one run of three |

## Capacity and commits

Capacity is the highest rate of Tidewater's cuts that nodes of 2 cores **hold for 60 s**, with a p99 of at most 10 ms while the writers keep up.
These figures are of commit `1fa2eab` (0.1.0-SNAPSHOT) and ZooKeeper 3.9.6, on OpenJDK 17.0.15 and one virtual machine of 32 AMD EPYC cores.
The systems took turns, in three rounds. No run was void, since the generator was at most 0.31 ms late at p99. At these rates no cut failed, and no answer was wrong.

| | Cuts/s | Cut p99 at that rate, ms | Nodes, cores in all |
|---|---|---|---|
| **fedcat** | 127,456 / 128,565 / 109,051 | 4.8 / 7.1 / 9.3 | 4.2 / 4.3 / 4.2 |
| fedcat without thread pinning | 91,701 / 91,701 / 109,051 | 6.9 / 6.4 / 8.3 | 3.8 / 3.7 / 4.0 |
| ZooKeeper | 42,045 / 45,850 / 45,850 | 8.4 / 5.1 / 6.3 | 5.0 / 5.1 / 5.1 |
| Ceiling | 138,991 / 141,421 / 138,991 | 4.6 / 4.4 / 1.8 | 3.8 / 3.7 / 3.8 |

| Ratio within a round | Target | With pinning, the default | Without pinning | |
|---|---|---|---|---|
| To ZooKeeper | 4 times | 3.03 / 2.80 / 2.38 | 2.18 / 2.00 / 2.38 | **missed** |
| To the ceiling | 75% | 92% / 91% / 78% | 66% / 65% / 78% | reached with pinning; **missed** without |

- The other systems pin no threads, so the column without pinning is the equal comparison. ZooKeeper's reads are not confirmed by a majority, and the ceiling's by nobody.
- **[Pinning](../decisions/thread-placement.md) gained 39% / 40% / 0%.** That is over a tenth in two rounds of three. The search moves in steps of 9%, and one failed try of 3 s
  caps it: both searches without pinning that ended at 91,701 failed narrowly at 100,000, with a p99 of 12 and 10 ms. So the size of the gain is uncertain.
- The ceiling is itself only 3.31 / 3.08 / 3.03 times ZooKeeper, so on this machine even a server with no consensus misses 4 times.
  In [an earlier profile](../decisions/thread-placement.md#what-is-left), most of a full node's time is the kernel's.
- etcd was not run. One search of `4b3ba48` was stopped for want of time, and gave no capacity.

[performance/capacity.txt](data/capacity.txt) has every try. One round takes about 12 minutes:

```
SHORT=1 SYSTEMS="fedcat zookeeper unpinned ceiling" harness/compare round1 capacity
harness/digest round1
```

The rest of this section is of `7ca8048`, and its baseline is fedcat before any tuning (`a4ee56a1ffac`). The plot's left half shows the superseded capacities, from tries of 3 s.

![Cuts and hand-offs a second, for each system](data/rates.svg)

The hand-offs come from 1,024 movers, each on a small table of its own, beside 500 cuts/s that are checked.

| | Hand-offs/s | Commit p99, ms | Cut p99, ms | Nodes, cores in all | Largest node, MiB |
|---|---|---|---|---|---|
| **fedcat** | 60,298 / 65,846 / 54,812 | 37 / 31 / 130 | 16 / 22 / 150 | 4.2 / 4.3 / 4.4 | 1,048 / 1,114 / 888 |
| Baseline | 17,370 / 14,659 / 24,038 | 117 / 125 / 89 | 147 / 155 / 113 | 4.5 / 5.1 / 4.4 | 1,266 / 1,162 / 1,787 |
| ZooKeeper | 36,834 / 43,647 / 41,811 | 62 / 51 / 55 | 42 / 34 / 39 | 4.3 / 4.3 / 4.1 | 629 / 698 / 684 |

The leader's two cores are the limit, and [its profile is flat](../decisions/short-pauses.md#why-hand-offs-stay-below-15-times-zookeeper). The last gains came from
[cheaper pauses](what-a-pause-is-made-of.md), and from [holding fewer entries back](../decisions/holding-back.md#which-followers-are-busy).

In round 3 the waits were long in the seconds in which the nodes' heaps grew. That machine was slow to supply fresh
memory, which we take to be the cause. The run counts all the same.

ZooKeeper's runs failed the check, with 2 / 5 / 6 wrong answers. When we looked at such answers before, they were reads after a `sync` that
lacked an acknowledged write.

## Tidewater

50,000 cuts/s from 2,300 clients, and about 40 commits/s, on nodes of 4 cores. Times are in ms. etcd and ZooKeeper ran only in round 3.

| | Cut p50 | Cut p99 | Cut p99.9 | Publish lag p99 | Nodes, cores in all | Largest node, MiB |
|---|---|---|---|---|---|---|
| **fedcat** | 0.80 / 0.57 / 0.41 | 3.5 / 1.5 / 1.3 | 6.2 / 4.0 / 6.9 | 13 / 7.2 / 8.8 | 5.0 / 4.9 / 4.1 | 426 / 432 / 428 |
| With TLS and an access key | 0.76 / 0.74 / 0.48 | 1.9 / 1.9 / 1.1 | 4.6 / 4.4 / 2.5 | 12 / 8.7 / 7.8 | 5.3 / 5.3 / 4.9 | 466 / 460 / 468 |
| Cold | 0.55 / 0.64 / 0.40 | 3.3 / 2.3 / 1.2 | 10 / 4.7 / 5.0 | 14 / 12 / 8.8 | 4.9 / 5.1 / 4.0 | 422 / 434 / 442 |
| Beside 4,000 commits/s | 0.72 / 0.76 / 0.48 | 2.1 / 2.4 / 1.5 | 5.4 / 6.7 / 7.0 | 6.1 / 6.9 / 5.7 | 6.0 / 6.0 / 5.5 | 519 / 514 / 508 |
| Baseline | 0.77 / 0.57 / 0.34 | 5.1† / 2.3 / 1.0 | 9.2 / 6.1 / 3.8 | 14 / 12 / 9.6 | 5.9 / 5.6 / 4.6 | 934 / 901 / 917 |
| Ceiling | 0.23 / 0.22 / 0.16 | 0.65 / 0.47 / 0.30 | 2.7 / 3.0 / 4.0 | 4.8 / 7.6 / 5.9 | 2.3 / 2.2 / 1.5 | 333 / 332 / 335 |
| etcd | 1.3 | 19 | 32 | 20 | 8.9 | 1,154 |
| ZooKeeper | 0.66 | 3.2 | 12 | 6.9 | 7.0 | 365 |

**In round 3 the baseline's waits were shorter than ours.** At this rate the tuning shows mostly in memory. The cold workload's commit p99 is 139 to 152 ms, against 8.6 to 11.
We take that to be the leader [spreading its aligned hand-offs](../../docs/operating.md#when-commits-wait-for-cuts).

## While nodes fail

![The p99 of each second, through four faults](data/failures.svg)

Tidewater, with four faults of 5 s each. Times are in ms. "No commit" includes the usual 100 ms between publishes. The other systems ran once.

| | fedcat | Baseline† | etcd | ZooKeeper |
|---|---|---|---|---|
| **Cut p99** | 6.9 / 11 / 3.8 | 510† | 311 | 2,900 |
| Cuts failed | 0 / 0 / 0 | 0 | 0 | 221 |
| Leader killed: no cut | 161 / 56 / 32 | 587 | 368 | 501 |
| Leader killed: no commit | 182 / 248 / 148 | 634 | 419 | 2,142 |
| Leader killed: longest wait | 307 / 155 / 83 | 651 | 479 | 2,507 |
| Leader frozen: no cut | 14 / 191 / 13 | 660 | 375 | 1,365 |
| Leader frozen: no commit | 176 / 212 / 147 | 706 | 635 | 3,717 |
| Leader frozen: longest wait | 47 / 276 / 36 | 803 | 2,408 | over 5,000 |
| Leader cut off: no cut | 7 / 15 / 8 | 685 | 489 | 1,331 |
| Leader cut off: no commit | 122 / 123 / 126 | 717 | 509 | 4,890 |
| Leader cut off: longest wait | 29 / 29 / 27 | 745 | 586 | 4,653 |
| Follower killed: longest wait | 37 / 25 / 24 | 135 | 315 | 1,155 |

In runs of their own, the longest wait was 28 / 25 / 38 ms with a frozen follower, and 23 / 25 / 21 with one cut off.
Nine faults of a leader are few. One that stops with an entry under way makes cuts wait for the election.

To cut a node off, the harness puts proxies between the nodes for the whole run. `crashes` freezes a follower instead, and needs none. In one run its p99 was
3.0 ms, and that of its median second 1.8, against 3.4 / 2.7 / 1.3 above. It ran in round 2, so there the proxies added about a millisecond to
the p99 of a calm second. That does not show how much of the rest is theirs, since no cut of that run happened to wait for an election.

## Overload

A client gathers later cuts into its next request, and cuts of one table merge. So when Tidewater was offered at twice its capacity, in round 2, nodes of 2 cores
served all 336,584 cuts a second, at a p99 of 31 ms.

The cuts of `apart` do not merge: 3,000 clients ask for cold cuts of 2,000 tables, beside 700 commits a second, on nodes of **one** core. Each round
searched for its capacity up to a p99 of 500 ms, which is all that the nodes can do, and then offered twice that.

| | |
|---|---|
| Capacity, cuts/s | 134,543 / 134,543 / 160,000 |
| Served of twice that, cuts/s | 134,622 / 121,603 / 156,372 |
| The same in the worst second, as a share of capacity | 88% / 77% / 89% |
| Served cuts: p50, and p99, ms | 272 / 281 / 276, and 502 / 504 / 557 |
| Refused cuts: p50, and p99, ms | 0.09 / 0.09 / 0.07, and 236 / 230 / 255 |
| Cuts that failed with no retry hint | 0 / 0 / 0 |
| Commit p99, ms | 30 / 36 / 26 |
| Elections, in the whole run | 0 / 0 / 1 |

The election came a minute before its run ended, so probably as the clients began, ahead of the overload. We count it against the target.
In that round's search, a try at 320,000 was followed by six that failed cuts, at rates down to 174,000. So the capacity that it found may be low.

**These are the 10 s that begin 28 s into the overload. Its first 10 to 20 s are worse.** A client cannot yet tell it from a failover, so callers wait up to 5 s,
and much less is served. Later, most refusals are the Java client's own, made while it rests on a node's hint. A client that is made for one cut never
learns to do that. [The journal](../decisions/overload.md) has the onset, a flood of new connections, and runs in which such small nodes lost their leader.

## Memory

One run of Tidewater for 30 minutes, on nodes of 3 cores, with 90 million cuts checked and none wrong. It is void: other tests overloaded the machine.

| Most MiB resident in | Minute 2 | Minute 12 | Minute 20 | Minute 24 | Minute 25 | Minute 27 | Minute 30 |
|---|---|---|---|---|---|---|---|
| The three nodes | 417 / 418 / 423 | 361 / 364 / 398 | 367 / 366 / 400 | 370 / 368 / 401 | 374 / 377 / 467 | 373 / 372 / 545 | 373 / 372 / 545 |

At the end of minute 24 the whole virtual machine was suspended. The generator fell 11 s behind, and 503,917 cuts of those 14 s failed; no others did.
Over the next three minutes **one node grew by 144 MiB, and kept them.** We take it that its heap grew with the backlog, but did not prove it.

So we made a second run, at `6cba3f4`, on three VMs of 4 cores and 16 GiB, with the load from two others. It was valid, and none of its 90 million cuts failed or was wrong.

| Most MiB resident in | Minute 1 | Minute 2 | Minute 12 | Minute 20 | Minute 30 |
|---|---|---|---|---|---|
| The three nodes | 411 / 411 / 408 | 345 / 341 / 333 | 355 / 347 / 342 | 362 / 349 / 344 | 365 / 351 / 344 |

Its cut p50 was 4.6 ms and its **p99 13 ms**, over tunnels with a round trip of about 2 ms. It is `fedcat bench workloads/tidewater.json --duration 1800`
with [the options for separate machines](the-fleet-on-many-machines.md#to-repeat-it), and the nodes' default heaps. [The journal](../decisions/flat-memory.md) says what used to grow.

## On many machines

One run each, on VMs of 8 cores whose traffic went through tunnels. Their hosts were busy, so **these runs are void** (†). No answer was wrong.
[scaling.md](the-fleet-on-many-machines.md) has them in full, with their commands, and one valid run with zones.

- **The Fleet**, with 100,000 tables and 250,000 cuts a second, had a p99 of 142 ms† on 12 nodes, where the ceiling had 33 ms†. That **misses** 10 ms, for
  [the machines, three round trips and the collector](the-fleet-on-many-machines.md#what-limits-it). A node used 1.4 to 1.9 cores and 5.5 GiB.
- **Of its peak's 50,000 commits a second,** 26,000 to 39,000† were saved, and [a write starved](the-fleet-on-many-machines.md#the-peaks-commits).
- **The curve** from 3 to 24 nodes, and the million cuts a second, were last run at [an earlier commit](larger-runs.md). The target of 80% of linear is **not shown**.
- **For [sizing](the-fleet-on-many-machines.md#sizing),** allow three voters, a node of 8 cores for each 24,000 cuts/s of Fleet-like tables at most, and a heap
  of 1 GiB for 100,000 tables plus 100 bytes for each retained commit, times three.
- **[Ten times the Fleet](the-fleet-on-many-machines.md#ten-times-the-fleet-on-paper),** on paper, needs about 100 replicas for its cuts. Its 100,000 commits a second are
  more than one leader carries, so it needs five to ten catalogs.

## To repeat it

```
sudo apt-get install etcd-server
git worktree add ../baseline a4ee56a1ffac
SHORT=1 BASELINE=../baseline harness/compare round1    # about 25 minutes; needs 32 cores, and 40 GiB for a generator
SHORT=1 SYSTEMS="etcd zookeeper" harness/compare round1 tidewater failover
harness/digest round1
FEDCAT_GENERATOR_JAVA_OPTS='-Xms8g -Xmx8g' bin/fedcat bench workloads/tidewater.json --duration 1800 --node-cores 3
```

[performance/runs.txt](data/runs.txt) has the digest of every run, with each try of the searches. For want of time, `flood`, `swamp` and `secured-capacity` were not run on this code.
`harness/plot` draws the plots from it, with matplotlib. The machines were two virtual ones with 32 AMD EPYC cores. They ran nothing else during the rounds, though their hosts had other tenants.
All traffic was on loopback, and the three nodes shared one disk. The software was JDK 17, etcd 3.4.23 and ZooKeeper 3.9.6.

`SHORT=1` shortens the windows, alike for all systems. The JVMs may not have finished compiling in them, which costs fedcat and
ZooKeeper more than etcd. Leave it out for the full ones.

| Seconds of warm-up + timed | Short | Full |
|---|---|---|
| Tidewater, also secured or beside commits | 10 + 15 | 15 + 60 |
| Cold | 10 + 20 | 15 + 60 |
| With failures | 8 + 57 | 15 + 60 |
| With a follower's failures | 8 + 26 | 15 + 30 |
| Capacity | 12 + 3 for each try | 15 + 10 for each try |
| Hand-offs | 15 + 6 | 15 + 30 |
| Twice Tidewater's capacity, after a ramp of 15 s | 4 + 10 | 15 + 60 |
| The capacity of `apart` | 20 + 3 for each try | 20 + 10 for each try |
| Twice that, after the same ramp | 28 + 10 | 28 + 60 |

The journal follows the bottleneck step by step: [the baseline](the-baseline.md), the [first](first-tuning.md) and
[second](second-tuning.md) rounds of tuning, [elections](../decisions/quick-elections.md), [commits](../decisions/commit-speed.md),
[where the threads run](../decisions/thread-placement.md), [holding entries back](../decisions/holding-back.md), [short pauses](../decisions/short-pauses.md)
and [what they are made of](what-a-pause-is-made-of.md).
