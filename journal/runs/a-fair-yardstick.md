# A fair yardstick

Date: 2027-01-05. Area: testing. Status: past.

> **Question.** What must the benchmark change, so that its figures neither hide a stall nor favour fedcat over etcd and ZooKeeper?
> **Choice.** A capacity is held for 60 s and fails no try. A commit is timed from its first attempt. The peers get fedcat's failure detection and hedging, and comparisons turn fedcat's thread pinning off.
> **Deciding number.** In an independent review, etcd's p99 through four faults fell from 210 ms to 12.5 ms once it had fedcat's two timeouts.
> **Status.** In force. [docs/benchmark.md](../../docs/benchmark.md) describes the result. Figures from before this change are not comparable with later ones.

## The problem

An independent review found the mechanics honest and three of four published figures overstated. A capacity was the better of two tries
of 3 s. A run in which no commit was saved in 61 of the last 120 seconds reported "0 refused" and exited with 0, because the client retries
an `overloaded` answer and nothing counted it. And fedcat acted on a failure after 50 ms, while etcd was made to wait for 300.

## The options

The rejected options in this table were only reasoned about.

| Question | Chosen | Rejected |
|---|---|---|
| How is a capacity found? | Short tries bracket it, and the best of them is held for 60 s. If that fails, lower rates are held. | Holding every rate takes nine or more minutes for each system. A second try for a failed rate is what made the old figure a best case. |
| Who counts `overloaded` answers? | The Java client, in `TrafficCounters`. | The nodes' metrics miss the read replicas that `--catalog` does not name, and an overloaded node is the one most likely to miss a scrape. |
| Does a stall fail the run? | No, it marks the report and the headline. Only a write that never gets an outcome fails the run. | A workload that kills a majority for 30 s stalls every commit, and rightly so. |
| In which second does a saved commit count? | For the slowest minute, in that of its receipt. Elsewhere, in that of its first attempt. | Corrections keep falling due during a stall, so counting them there would fill the gap. |
| How is pinning made equal? | fedcat's is turned off. | Pinning the peers from outside. Go moves its goroutines between threads, so etcd has no I/O threads to pin, and `taskset` cannot shorten a time slice. |
| When do the peers get the quick timeouts? | In workloads with faults, or on request. | Always. Without faults, a false election or a second copy of a read can only cost them. |

ZooKeeper's client cannot send one request to two nodes, so each of its clients gets a second session on other nodes, as fedcat's client
has a standby connection. Two delays remain that ZooKeeper does not let anyone configure: an election waits 200 ms for late votes, and its
client pauses for up to a second before it reconnects.

We first gave ZooKeeper fedcat's 50 ms as well, and that was a wrong guess. It has no pre-vote, and the same limit applies to each follower's
acknowledgements, so one slow moment dissolves the ensemble. In two short runs with two faults on a crowded machine, it had five elections in the first. In the
second it served no cut for 21 s, and a node exited. With its limit of 1 s, run alongside the second, it had two elections and no failed cut. So it gets 200 ms.
etcd had exactly two elections at 50 ms.

## The price

One bad moment during a short try now caps the whole search, since no rate gets a second chance. So the search needs a quiet machine. To keep
an overloading try from spoiling the next, a new rate now runs untimed for 3 s, where it was 1 s.

## The comparison, repeated

The systems took turns, three times each, with the settings of [docs/benchmark.md](../../docs/benchmark.md) and no pinned threads. The peers were etcd 3.4.23 and ZooKeeper 3.9.6. † marks a void run.

### Hand-offs

`commits.json` ran for 60 s after a warm-up of 30. Each node had 2 cores of its own VM and four more VMs made the load. fedcat was `560bf94`.

| | Hand-offs/s | Commit p99, ms |
|---|---|---|
| fedcat | 45,912† / 38,078† / 32,834 | 48 / 55 / 71 |
| ZooKeeper | 21,948† / 22,676† / 22,285† | 118 / 100 / 107 |
| etcd | 9,956† / 9,324 / 9,174 | 412 / 459 / 471 |

That is 2.09, 1.68 and 1.47 times ZooKeeper, against a target of 1.5. ZooKeeper's runs had 1, 0 and 3 wrong answers; the one that we read was a stale cut.
The ceiling gives no figure here, because its cuts may be stale and the benchmark's folders then fail.

### Failover

`tidewater-failover.json` ran at 3,000 cuts/s, which every system can serve, on one VM of 8 cores, with 2 for each node. It had 138 clients, so that each reads as often as in Tidewater.
Each round had its own VM, and the third is void for all systems. fedcat was the change of `1d74979` on `5f8c9f3`. No cut failed. Times are in ms.

| | Cut p99 | The longest wait for a cut | The longest time with no commit |
|---|---|---|---|
| fedcat | 9.2 / 9.0 / 14† | 164 / 81 / 165† | 245 / 195 / 326† |
| etcd | 16 / 21 / 33† | 136 / 150 / 212† | 284 / 286 / 220† |
| ZooKeeper | 664 / 618 / 643† | 1,532 / 1,638 / 1,548† | 1,245 / 1,321 / 1,083† |
| The ceiling | 2.9† / 0.8 / 3.2† | 55† / 39 / 28† | 113† / 104 / 107† |

ZooKeeper's first run had one wrong answer. **With 2,300 clients at the same total rate, etcd did better than fedcat:** a p99 of 42 / 59 / 58 against 62 / 101† / 91, with the change of `560bf94` on `821119d`.
A fedcat client that reads less than three times a second keeps no standby connection and hedges after 100 ms, while the benchmark gives every etcd client a standby. ZooKeeper's 4,600 sessions overwhelmed that machine's generator.
