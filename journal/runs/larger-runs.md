# The larger runs

Date: 2027-01-05. Area: catalog. Status: past.

**Every figure here is of commit `7756620`.** The largest took nearly 500 cores. They were not repeated at that size after the feed, the collector's
settings and the cut's format had changed. [docs/scaling.md](the-fleet-on-many-machines.md) has the smaller runs of the current code.

One catalog served a million cuts and 46,000 commits a second, over 100,000 tables, on 32 nodes. No answer was wrong in any run.
The waits missed our target of 10 ms at p99: the Fleet had 49 ms†, and its peak 236 ms†. † marks a void run, whose generators were over
1 ms late at p99. **Most are void.** They show what was carried, and their waits include that lateness.

![The scaling curve, the Fleet and its peak](data/larger-runs.png)

## The machines

Every node and generator had its own virtual machine. Their traffic went through tunnels in user space, which used the same cores.
During the Fleet, the median machine lost 0.16 of a core to its host in the first minute and 0.84 in the last; the worst lost over three.
We chose the calmest machines at each start, but the load wandered.
[busy-hosts.md](busy-hosts.md) has an earlier commit's far better figures from calmer hosts, and compares the two commits on these.

## The Fleet

[fleet.json](../../workloads/fleet.json) has 100,000 tables and 20,000 clients. At [its peak](../../workloads/fleet-peak.json), readers ask four times as
often, and writers work five times as often. Nodes and generators had 8 cores. The 15 minutes include both joins and the loss of the leader.

| | The Fleet† | At its peak† |
|---|---|---|
| Voters + replicas; generators | 3 + 23; 15 | 3 + 29; 27 |
| Cuts/s; commits/s | 249,992; 10,274 | 999,979; 46,208 |
| Cut p50 / p99 / p99.9, ms | 11 / 49 / 100 | 66 / 236 / 549 |
| The ceiling's†, which has no consensus | 4.3 / 34 / 76 | it timed out creating its tables, twice |
| Commit p99; hand-off lag p99, ms | 41; 299 | 344; 9,372 |
| The generators' lateness at p99, ms | 1.7 | 2.1 |
| Cuts checked; failed; wrong | 237,244,647; 0; 0 | 339,806,545; 0; 0 |
| Connections and calls turned away | 0 | 526,911 |
| Cores of the leader / a follower / a replica | 1.1 / 0.7 / 1.0 | 3.1 / 1.8 / 2.0 |
| MiB/s sent by the leader / both followers / a replica | 7 / 75 / 21 | 39 / 367 / 69 |
| Heap, GiB; least in use near the end | 5; 1.3 to 1.9 | 12; 2.7 to 3.6 |
| Largest node, MiB resident; a voter's disk, GiB | 5,649; 2.8 | 13,081; 3.7 |
| Elections that no fault of ours caused | 4 | 0 |

Two more runs of the Fleet were void too: one that we stopped, and one of two minutes with a p99 of 64 ms. At the peak, a quarter
of the corrections came too late for their row, and the history was only half full at the end.

### What limited it

1. **The machines.** The ceiling alone misses 10 ms three times over. fedcat used about one core of a node's eight.
2. **Round trips.** The ceiling makes one. A cut from a replica makes [three in a row](a-replicas-wait.md): to the replica, to its
   voter, and to the leader. So it needs three machines to be running.
3. **At the peak, the leader's collector.** The leader stood still for 17% of the time, on a calm host, and other nodes for 5 to 8%. Under the
   Fleet it was 1%. Our goal of 4 ms for a pause shrank the young generation. The settings have [changed since](what-a-pause-is-made-of.md).
4. **Stalls, probably of the tunnels.** All four elections fell on a beat of two minutes. Followers wait for their leader as little as 50 ms.

## The curve

[scaling.json](../../workloads/scaling.json), with 3,000 clients for each node: 60 tables read evenly, and about 200 commits a
second. Three of the nodes were voters. Nodes had 2 cores and a heap of 1,500 MiB, so that they would be the limit.

| Nodes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| **Highest rate with p99 within 100 ms**, cuts/s | 13,755† | 27,510† | 71,353† | 110,041† |
| For each node | 4,600 | 4,600 | 5,900 | 4,600 |
| The ceiling's | 50,454 | 65,431† | 130,861† | 220,081† |
| For each node | 16,800 | 10,900 | 10,900 | 9,200 |
| Cores of a voter / a replica, at the highest rate | 0.5 | 0.6 / 0.4 | 0.5 / 0.4 | 0.5 / 0.4 |
| Largest node, MiB resident | 1,716 | 1,717 | 1,714 | 1,719 |
| Generators, of 4 cores | 6 | 11 | 20 | 37 |

Capacity grew with the nodes, and the voters did no more at 24 than at 3. But the line starts too low to prove 80% of linear: one of the
three nodes lost a third of its machine to the host. The ceiling made 55 to 65%.

**Small nodes take a sudden rise badly.** At 6 and 24 nodes, doubling the rate made them turn clients away, and the p99 was about 2 s for
three seconds. That ended both searches; at 24 nodes the last rate had a p99 of only 40 ms. When 72,000 clients began at 120,000 cuts/s on
24 cold nodes, it lasted 50 s, and **at least 25 cuts failed**.

## Failures and upkeep

Under the Fleet's load†. The joins came when the history was full, and count from the launch of the process until `/readyz`.

| | For | A typical second's cut p99 / commit p99, ms | Longest wait for a cut |
|---|---|---|---|
| Just before | 30 s | 49 / 26 | 272 ms |
| A replica joins | 13 s | 45 / 29 | 182 ms |
| An erased voter joins, and is sent a snapshot | 26 s | 47 / 23 | 231 ms |
| The leader is killed | | 103 / 181 at worst | 223 ms |

The next are [zones.json](../../workloads/zones.json), on 12 nodes of 4 cores. Each of three zones had a voter and three replicas. Clients read from their own
zone, and none were in the one that was lost. No cut failed. We repeated two void runs on other generators, and give both tries.

| | Longest wait for a cut | A typical second's cut p50 / p99, and commit p99, ms: before | After |
|---|---|---|---|
| The leader's zone cut off, 2 ms apart† | 168 ms | 5.7 / 23, 17 | 5.7 / 24, 24 |
| Again† | 118 ms | 8.3 / 25, 21 | 6.8 / 19, 19 |
| The leader's zone cut off, 30 ms apart | 1,761 ms | 46 / 96, 87 | 45 / 90, 88 |
| One replica held to 2 Mbit/s† | 387 ms | 5.5 / 17, 17 | 6.1 / 22, 17 |
| Again | 123 ms | 7.9 / 27, 18 | 7.0 / 22, 18 |

At 30 ms, commits waited up to about 2.2 s. The slow replica's readers left it. But it kept asking each voter in turn for the same entries, so
within a minute **each voter sent over 100 Mbit/s instead of 10**. That has been [mended since](../decisions/read-replicas.md#a-thin-link).

## The commands

They were [those of the smaller runs](the-fleet-on-many-machines.md#to-repeat-it), with more machines, and with columns added under unique fields.

- **The peak** is `fleet-peak.json` as written, with heaps of 12 GiB, also for the generators.
- **The curve** sets `readers` to 3,000 clients and 2,500 cuts/s for each node, and adds `--mode capacity --most-p99-ms 100 --warmup 45`.
- The tunnels held up the pinned readers of the generators of 8 cores. So we freed those with `taskset` and `renice -10`, in the Fleet from its second minute.

[larger-runs.txt](data/larger-runs.txt) has the digest of every run, and `harness/plot-scaling` draws the plot from it.
