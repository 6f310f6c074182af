# Retention updates

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How does a collector learn what it must keep, without making a node read ten minutes of a table's commits at every visit?
> **Choice.** The collector remembers its answers, and asks only for what the versions since the last answer use.
> **Deciding number.** At about 42,000 commits/s, the threads that answered collectors used 0.5 to 0.7 of each voter's two cores.
> **Status.** In force. The code is `Catalog.retentionSince` and `IncrementalRetention`.

## The problem

A table's retention names every manifest that any version from the horizon on lists. A node found them by undoing the table's commits one by one, back to the horizon.
A collector that visits once a minute thus had each commit read ten times, and the shipped one, which visits every 30 s, twenty times. Since
[history moved to disk](history-on-disk.md), each step costs two reads of a file. The cost grew for ten minutes, and took the cores that the commits needed.

## The options

Only the chosen design was built. The first design was the full walk.

| Option | Verdict |
|---|---|
| Checkpoints of each table in its history | They shorten the way to one old version. But the answer lists a name for every retained hand-off, so its size alone would keep the cost. |
| Summaries of each minute, kept by the nodes | The same, and they would put ten minutes of names back into the heap. |
| Name no files, and spare every file whose token was live at the horizon | The answer would be small. But a crashed mover's orphans would stay for ten minutes, and promise 5.6 and its checks would have to change. |
| **Updates that the collector adds up** | Each commit is read once. Nodes keep nothing more, and the full query stays as it was. |

## How it works

`GET /v1/tables/{table}/retention-update?since=V` covers the versions from V to the newest. The collector keeps each update until the horizon has passed all of it, and acts on their union.
An update is a type of its own, so no store can be handed a part by mistake. If the table's sources changed since V, the node answers in full, because a relocation also changes where
the files of older versions must be kept. The catalog's simulation checks after each collection that the union names all that the full query does.

## The price

- Data is freed up to one visit later. After a collector starts, or the sources change, what the first full answer names is freed in one piece, up to ten minutes later.
- A collector holds the names of its table's retained manifests between visits, where it used to hold them only during a visit.

## Measurements

The workload is `commits.json`, on three voters with heaps of 2 GiB, each on its own VM. The VMs' hosts were busy, and every run is void, because its generators were 1.4 to 1.8 ms late.
No answer was wrong. The target was 50,000 commits/s for 25 minutes with no minute under 90% of the mean. **It is missed with this second design too.**

| Machines | Code | Thousands of commits/s, by minute | Mean |
|---|---|---|---|
| 2 cores, which the network's tunnel shares | `4b3ba48` | about 23 for six minutes, and then 0 to 14 in most samples | 20,514 in 7 minutes |
| the same | the change of `928b6cc` | 19, 30, 32, 30, 31, 31, 31, 31, 29, 31, 31, 30, 28, 30, 31 | 29,742 in 15 minutes |
| 4 cores, of which a voter has 2 | the change of `1d74979` on `5f8c9f3` | 38, 41, 40, 39, 37, 39, 41, 39, 39, 38, 40, 42, 44, 42, 44, 44, 43, 42, 42, 44, 45, 43, 43, 47, 49 | 41,715 in 25 minutes |

The rate no longer falls as history grows. In the last run the slowest minute had 88% of the mean, and the longest write waited 232 ms. The second run had three elections in its first minute.

In the seventh minute of the second run, collectors took 0.14 of a core on the leader. The rest of its profile is flat: applying takes 33% of the process's time, the event loop 28% and the collectors 12%, and
the hottest frames of applying are look-ups that we take to miss the processor's caches. We had guessed that the walks were all that stood between 42,000 and 50,000. They explain the decline, but not the level.

The last run had four generators of 4 GiB each, where one had needed 25 GiB. A simulated manifest's range is now spelled in its name, and the record forgets a version after two minutes or more.

## The Fleet's peak writers

A correction had waited 333 s, and we suspected the benchmark. A table's corrections went one commit at a time, and the hottest table gets about 150 a second, so any commit time over 7 ms makes their queue grow.
A run at the Fleet's usual rate confirmed it: corrections had a p99 of 18 s, and every other kind 0.3 s or less. The benchmark now batches them, as the shipped corrector does. Each is still timed from when it fell due, and a batch counts as one commit.

`fleet-peak-writers.json` then ran twice for 15 minutes, on 3 voters of 8 cores and 3 replicas. It offers about 51,000 commits/s, and publishers that are late merge their commits.

| Code | Heaps | Commits/s | The slowest minute | The longest write |
|---|---|---|---|---|
| the change of `3194beb`, a void run | 4 GiB | 48,729 | 95% | 3.0 s |
| the change of `1d74979` on `235c872` | 8 GiB | 44,683 | 80% | 19 s |

**So the wait is within 5 s in one run of two, and the rate is missed.** In the second run the leader saved only 36,000 a second for four minutes, until an election replaced it and the rate recovered. Every kind of commit then queued for up to 8 s,
and a correction waits for two or three commits in a row. That leader's VM lost eleven times as much time to its host as its successor's, which we take to be the cause. Nothing moves the lead away from a voter whose processor is slow.
