# The speed of a commit

## The problem

Three nodes of two cores saved 23,000 to 35,000 fenced hand-offs a second. We wanted one and a half times ZooKeeper's
conditional writes. The [first tuning](first-tuning.md) left a flat profile, so no one fix would do. All figures here are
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

RESULTS

## No table slows another

The leader had one pool of room, first come first served. One flooded table could take it all, and then renewals were turned
away too. Now each table has a line, the lines take turns, and a line may hold only as much as is still free. Renewals go
first, in room of their own. A client keeps at most 1,024 commits under way, so its own renewals never wait behind them at a
node. `BacklogTest` checks the lines. We have not measured them on a cluster.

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

The noise is as large as the small differences. One cliff is left: work that was in flight across a change of schema is checked
against every field. And a commit is never interrupted, so one of 131,072 ranges holds up everything behind it.

## Wrong guesses

- That comparing hashes would make the search for a manifest's path cheap. It was still 4% of the leader, since each hash is
  in a string elsewhere in memory. The hashes had to move into the list.
- That promoting after one collection would shorten the pauses. The median stayed at 10 ms: nearly all that is copied is new.
  We kept the setting, since at the Fleet's rate about half of what survived was being copied again, but we have not shown a gain.
- That zero-filled log segments and `fdatasync` were worth having. A small write took 0.30 ms at the median against 0.47 to
  0.61. That is too little to change how the log syncs without repeating the runs with real power loss.
