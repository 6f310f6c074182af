# The speed of a commit

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

Three nodes of two cores saved 23,000 to 35,000 fenced hand-offs a second. We wanted one and a half times ZooKeeper's
conditional writes. The [first tuning](../runs/first-tuning.md) left a flat profile, so no one fix would do. All figures here are
measured. Unless they are called quiet, they come from single runs on a machine with a load average of 30 to 70.

## What changed

| Cost | Now | In |
|---|---|---|
| Every node parsed every commit's JSON | Publishes, hand-offs and folds have a binary form. HTTP's JSON is turned into it, so a retry may come either way | 4af24c2 |
| A million outcomes were a tree of small objects | [Packed cohorts](retry-safe-ids.md#packed-cohorts) | 4af24c2 |
| Tables and claims were each one tree | A hash picks one of 32,768 small trees. Colliding keys cost what they did before | 4af24c2 |
| Each request had its own log entry and timer | Up to 256 share an entry, and one timer serves an event loop | ff53b17 |
| Each note in history was a sentence | [Shorter entries](history-as-changes.md#shorter-entries) | d979693 |
| A hand-off read every listed manifest | The list is in shared chunks, with the hashes of the paths | d979693 |
| G1 grew the heap to 5 GiB for 1.3 GB of data | `GCTimeRatio=3` | 83a97ed |
| After one slow reply a client wrote through a follower for seconds | It goes back when the leader's late reply arrives. Forwarded writes share system calls | 83a97ed |

Batching has no timer. Two entries may be under way, and what arrives meanwhile makes the next. So an idle catalog adds no
wait. We did not try other numbers than two.

## The result

`bench workloads/commits.json --mode commits --node-cores 2`, on a quiet machine, alternating with ZooKeeper. Each run had 15 s of
warm-up. The first three were timed for 10 s, and the last three for 15 s.

| | Hand-offs/s | Cut p99 beside them, ms | Largest node, MiB |
|---|---|---|---|
| After the first four changes | 49,026 / 50,567 / 36,519 | 134 / 97 / 148 | 2,932 / 2,812 / 3,346 |
| ZooKeeper, between those | 30,632 / 34,190 / 39,696 | 50 / 47 / 39 | 595 / 552 / 379 |
| **After all of them** | **62,014 / 60,903 / 59,211** | 50 / 84 / 46 | 1,291 / 1,290 / 1,289 |
| ZooKeeper, between those | 32,041 / 38,814 / 39,717 | 52 / 41 / 39 | 587 / 451 / 471 |

That is 1.57 times ZooKeeper by the medians, and 1.49 by our worst against its best. Against the 42,700 that ZooKeeper reached on
another day it is 1.43. All our runs, and one of ZooKeeper's, are void, because the generator sent cuts 1 to 2 ms late. That
does not raise a rate of hand-offs. None of ours had a wrong answer.

Cuts beside this load still wait longer than ZooKeeper's. The leader's two cores are nearly full, and on the shared machine the
collector stopped it for 10 ms ten times a second.

## No table slows another

The leader had one pool of room, first come first served. One flooded table could take it all, and then renewals were turned
away too. Now each table has a line, the lines take turns, and a line may hold only as much as is still free. Renewals go
first, in room of their own. A client keeps at most 1,024 commits under way, so its own renewals never wait behind them at a
node. `BacklogTest` checks the lines. [bursts-of-commits.md](bursts-of-commits.md) measures them on a cluster.

## What a commit costs

`CommitCost` times `Catalog.apply` alone. The first column is from [history-as-changes.md](history-as-changes.md), on another day.

| Request | Before, µs | Now, µs |
|---|---|---|
| publish 1 of 4 lanes, among 100,000 tables | 2.0 | 1.7 |
| publish 1 of 256 lanes | 1.7 | 2.7 |
| the same, with 10,000 columns | | 3.3 |
| publish 1 of 16,384 lanes | 7.3 | 4.1 |
| hand off, with a fold every 256 | 4.8 | 3.5 |
| hand off, with a fold every 4,096 | 48 | 2.9 |
| hand off under an older schema, with 10,000 columns | | **884** |
| take over 1 of 16,384 claims | 5.1 | 9.2 |

The noise is as large as the small differences. Work that was in flight across a change of schema was checked against every
field, which [it no longer is](bursts-of-commits.md#what-an-alter-costs). A commit is never interrupted, so one of 131,072 ranges holds up everything behind it.

## Wrong guesses

- That comparing hashes would make the search for a manifest's path cheap. It was still 4% of the leader, since each hash is
  in a string elsewhere in memory. The hashes had to move into the list.
- That promoting after one collection would shorten the pauses. The median stayed at 10 ms: nearly all that is copied is new.
  We kept the setting, since at this rate about half of what survived was being copied again, but we have not shown a gain.
- That zero-filled log segments and `fdatasync` were worth having. A small write took 0.30 ms at the median against 0.47 to
  0.61. That is too little to change how the log syncs without repeating the runs with real power loss.
