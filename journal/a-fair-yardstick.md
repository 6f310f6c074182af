# A fair yardstick

> **Question.** What must the benchmark change, so that its figures neither hide a stall nor favour fedcat over etcd and ZooKeeper?
> **Choice.** A capacity is held for 60 s and fails no try. A commit is timed from its first attempt. The peers get fedcat's failure detection and hedging, and comparisons turn fedcat's thread pinning off.
> **Deciding number.** In an independent review, etcd's p99 through four faults fell from 210 ms to 12.5 ms once it had fedcat's two timeouts.
> **Status.** In force. [docs/benchmark.md](../docs/benchmark.md) describes the result. Figures from before this change are not comparable with later ones.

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
