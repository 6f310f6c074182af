# History on disk

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** Where does a node keep ten minutes of history, when that is 4 GB at 50,000 hand-offs a second?
> **Choice.** The log seals history into segments. A voter writes each segment once, as an immutable file that its snapshots share by hard links. A read replica keeps none, and fetches entries from a voter.
> **Deciding number.** With history in the heap, commits stalled in the seventh minute on a heap of 5 GiB.
> **Status.** In force. It overrules the storage, but not the encoding, of [history-as-changes.md](history-as-changes.md). The code is `catalog/history/Versions` and `server/history`.

## The problem

Every version from the horizon on must stay readable, and each commit leaves 50 to 125 bytes for that purpose. We had measured the rate of
hand-offs in windows of 6 to 30 seconds. An independent review ran `commits.json` for longer. The rate held at 53,000 a second for six minutes, and then
fell to 4,000, because the leader turns commits away when its heap is 70% full, and the retention had not freed anything yet.

The same history made three other things slow. Every snapshot wrote all of it again (853 MB for the Fleet), a restart read all of it, and
every new read replica copied all of it.

## The options

Only the chosen design was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Compress the chunks in the heap | It divides the memory by a small constant, and the heap still grows with the rate. |
| Checkpoints plus the Raft log | No new files would be needed. But one table's past would cost a replay of every table's commits since the checkpoint, and collectors ask for each table's past once a minute. |
| An embedded key-value store | It would need its own snapshots, compaction and native library, for data that is written once, in order, and deleted from one end. |
| **Immutable segment files that snapshots link** | History is written once. A snapshot, a restart and a replica's copy no longer depend on the rate of commits. |

## How it works

1. A tick seals the newest history as a segment once it has reached 16 MiB. The log decides this, so every voter has the same segments, and their files have the same bytes.
2. A voter writes the file in the background, and then drops the heap's copy. Applying a command never reads history, so the state machine still does no I/O.
3. A snapshot lists the segments and links their files. The Raft library copies to a follower only those files that the follower's own snapshot lacks. This is why the
   boundaries had to come from the log: if each voter cut its files at its own snapshots, a follower that missed ten seconds would copy gigabytes.
4. Only snapshots are trusted after a restart. The directory of links is emptied and filled again, so a crash at any moment leaves nothing to repair.

We read with `pread` and not through a memory map. A mapped file cannot be unmapped safely on JDK 17, so deleted history would keep its disk space until some later
garbage collection. And a page fault on a hung disk would keep the whole JVM from reaching a safepoint.

## Read replicas

A replica could have written the same files. But then it would need a disk, and joining would still mean copying gigabytes. So it keeps only the unsealed history.

We first meant to forward each query about the past to a voter. That needs a second form of every query, a second check of grants, and replies beyond the
16 MiB of a peer's message. Instead the replica runs the query itself and fetches the entries, up to 512 of one table's commits at a time. A committed entry never
changes, so any voter that has applied it may answer, with no quorum round. Voters keep a file for 30 seconds past the horizon, so that a walk which began earlier can finish.

## What failed

We read the library's code for copying many files, and saw that it lists unfinished files after a failure. So we had every attempt begin with an empty directory, and thought
that was enough. An independent check then reset one connection during a copy. The library tried each of the 72 remaining files for two seconds, and since a second voter was
dead, nothing was served for 145 s. With one file in a snapshot, that loop had never mattered. `raft/SnapshotDownload` now ends a failed attempt at once, and keeps the finished files for the next.

The repeat of that check found a bug in this fix. When a resumed copy holds a file that the leader no longer has, the library removes it from a set over which it is iterating. The exception left the download
registered for ever, so one empty voter of five never caught up. The library now gets a copy of the set, and any exception in its copier fails only that attempt.

## What stays in the heap

The unsealed history, which is 16 MiB at most, and the remembered outcomes. Those were already bounded, at a million ids or 64 MiB. At a high rate they are
remembered for less time, and take no more memory.

## Measurements

The workload is `commits.json`. Three voters ran on three VMs, each with 2 cores and a heap of 2 GiB, and the load generator ran on a fourth VM. The round trip was 3 ms.
Each row is a single run, and each run is void by the benchmark's own rules. The target was 50,000 commits/s for 25 minutes with no minute under 90%. **It is missed.**

| Commit | Thousands of commits/s, by minute | What happened |
|---|---|---|
| `4b3ba48` | 53 in the first minute, then 30 to 55 | The catalog stalled after 175 s, at 0 to 11,000 commits/s. |
| `b225de25` | 41, 38, 43, 33, 36, 35, 27, then 2 to 30 | The generator's own heap of 5 GiB filled, so this run says little about the rate. The voters' heaps stayed between 340 and 620 MB for 25 minutes. |
| `b225de25` | 38, 44, 45, 43, 41, 44, 37, 28, 26, 27, 35, 29, 27 | The generator had 25 GiB. In the eleventh minute, once retention had begun, the voters' heaps reached 1.7 GB. |
| `bc61431e` | 41, 46, 46, 50, 41, 42, 48, 33, 36, 35, 36, 40, 50, 46, 39 | The run lasted 15 minutes and saved 41,746 commits/s. The longest write waited 287 ms, and no answer was wrong. No voter's heap held more than 569 MB after a mixed collection. |

A heap histogram of the third run showed 725 versions of the catalog, each held by a query that waited for a thread. `bc61431e` lets a waiting query hold
no catalog: the query takes the newest confirmed catalog when it starts to run. The threads that answer queries used 0.5 to 0.7 of each voter's two cores, which led to [retention updates](retention-updates.md).

## The price

- A voter's disk needs room for the retained history, and its file system must have hard links.
- A step back through sealed history costs two small reads, where it was a look-up in memory.
- A voter that joins empty must still copy all the history.
