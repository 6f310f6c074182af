# Targets and weaknesses at 3e28f9b0

Date: 2027-01-08. Area: catalog. Status: past.

Every figure that we set out to reach, and every weakness that we know of. The figures are from runs of commit `7ca8048`, unless they say otherwise.
Two fixes came after it, `7ec7cff` and `6cba3f4`, which touch only an error's code and restores. Each heading links to those runs and their commands. Where there were three runs, the worst decides. † marks a void run, whose generator was late.

## Targets

An independent audit found that the older figures below overstate in three ways. Capacity was the better of two tries of 3 s. The rate of hand-offs was timed for seconds, and did not last.
And etcd was given slower failure detection than fedcat. [The benchmark](../../docs/benchmark.md) has been corrected, and [hand-offs and failover](a-fair-yardstick.md#the-comparison-repeated) and [capacity](speed-at-7ca8048.md#capacity-and-commits) have been compared again.

### Sustained commits, outages and overload

The links lead to the runs and their commits. Nearly all ran on VMs with busy hosts, and are void. Two designs were built for each figure that is missed. [The first](../decisions/admission.md#measurements) has the last two rows, and the Fleet at `4b3ba48`.

| Work | Target | Result | At `4b3ba48` | |
|---|---|---|---|---|
| [Small commits](../decisions/retention-updates.md#measurements) on 2 cores and 2 GiB† | 50,000 commits/s for 25 minutes, no minute under 90% | 41,715 for 25 minutes, with no decline; the slowest minute had 88% of the mean | it stalled in the third to seventh minute | **missed** |
| [The Fleet's peak writers](../decisions/retention-updates.md#the-fleets-peak-writers) for 15 minutes | 50,000 commits/s; no write waits over 5 s | 48,729† and 44,683; the longest waits were 3.0 and 19 s | starved in the ninth minute | **missed** |
| [The Fleet after a majority was down](../decisions/restarting.md#after-an-outage) for 30 s† | 99% of cuts served from 10 s after the restart | from 8 and 10 s. With the earlier design of replicas, one outage of two did not end in 37 s | from 53 s | reached, narrowly |
| | at most 3 elections; writers caught up in 30 s | 2 and 3; 23 and 27 s | 3; over 58 s | reached |
| [A voter of the Fleet restarts](../decisions/restarting.md#a-voter-of-the-fleet)† | it serves within 5 s | 5.7 to 11 s, and 10 to 12 s after an outage | 15.8 s | **missed** |
| [Offered twice its capacity](../decisions/throttling.md#measurements), at once† | from the third second 80% of capacity is served, and the rest refused within 250 ms | from the fourth second, 93% or more and 233 ms; in the third, 60% and 1.2 s; no election | it served all of that load, and refused after up to 5 s at higher ones | **missed** |
| 2,048 aligned hand-offs with no readers | hand-off lag p99 of 2 s | 1.2 s | 8.0 s | reached |
| The same beside Tidewater's readers | cut p99 of 10 ms | 3.2 ms, and 9.2 in a void run; the hand-offs lag 3.8 s | the same | reached |

### [Across machines and zones](../decisions/one-round-trip.md#measurements)

On VMs, in windows of 25 to 30 s, at `0f3072a` and `1fa2eab`.

| Work | Target | Result | At `4b3ba48` | |
|---|---|---|---|---|
| `zones.json`, with 30 ms between zones | p50 of 1.25 round trips, p99 of 2 | 1.16† and 1.08; 1.89† and 1.69 | 1.39 and 1.52; 2.9 and 3.3 | reached |
| The same, when the leader's zone is lost | no cut waits over 1 s | 0.44 to 0.47 s | 1.5 s | reached |
| Tidewater on separate machines | p99 at most twice the ceiling's | 0.5† to 1.9 times | 0.5† to 6.9 times | reached |
| | p50 at most twice the ceiling's | 1.7 to 1.8 times in three runs, and 2.5 in the fourth | 1.7† to 4.5† times | **missed** in one run of four |

### [Cuts in JSON](../decisions/json-cuts.md#measurements)

The code of `aebbe7c`, on two VMs. The worst of six forms in two runs decides. Cuts through a pin, and cuts of over 512 KiB, were not measured.

| Work | Target | Result | At `4b3ba48` | |
|---|---|---|---|---|
| Node CPU for Tidewater's table, against a binary cut over HTTP | at most 1.5 times, with ETag and gzip | 1.24 times | 2.6 times, with neither | reached |
| The same against a binary cut on a call stream | at most 1.5 times | 1.28 to 1.52 times | 3.8 times | **missed** in one figure of twelve |

### [Speed](speed-at-7ca8048.md), on one machine

| Work | Target | Result | |
|---|---|---|---|
| Tidewater | cut p99 of 4 ms, and p99.9 of 15 ms | 3.5 and 6.9 ms | reached |
| | no failed cut; publish lag p99 of 50 ms | none; 13 ms | reached |
| Tidewater, cold | cut p99 of 10 ms | 3.3 ms | reached |
| Tidewater beside 4,000 commits/s | cut p99 of 10 ms | 2.4 ms | reached |
| Tidewater with TLS and a key | cut p99 of 10 ms | 1.9 ms | reached |
| [Capacity on 2 cores, held for 60 s](speed-at-7ca8048.md#capacity-and-commits), at `1fa2eab` | 4 times ZooKeeper (at first, 3 times) | 2.38 to 3.03 times, at 109,000 to 129,000 cuts/s; 2.00 to 2.38 without thread pinning | both **missed** |
| | 75% of the ceiling (at first, half) | 78% to 92%; 65% to 78% without thread pinning, which the ceiling lacks | reached with pinning; 75% is **missed** without |
| Capacity on 2 cores, from tries of 3 s | 10 times etcd | 19.0 times; not measured again | reached |
| [Fenced hand-offs](a-fair-yardstick.md#hand-offs), on separate machines† | 1.5 times ZooKeeper | 1.47 to 2.09 times, at 33,000 to 46,000 a second, at `560bf94` | **missed** in one run of three |
| A leader killed, frozen or cut off | 1 s without cuts or commits; 1.5 s for any cut | 191, 248 and 307 ms | reached |
| A follower, likewise | 250 ms for any cut | 38 ms | reached |
| Any of these faults | no failed cut, and no stall when the node returns | none; no later second's p99 was over 19 ms | reached |
| Memory, in two runs | 1 GiB | 545† and 411 MiB | reached |
| | flat from minute 12 to 30 | from 355 to 365 MiB. In the void run the machine stood still, and one node then grew from 401 to 545 | **missed** in the void run |
| Offered twice its capacity, after the onset | serves 80% of it; commits, renewals and the leader survive | 90%; commits did, but one run had an election | **missed** |
| | refuses the rest quickly, with a hint | within 255 ms at p99 | reached, but **not in the first 10 to 20 s** |
| [The range of workloads](the-range-at-7ca8048.md), one run each | no cliff | a p99 of 1.0 to 6.2 ms in 13 workloads, and 15 and 21 ms in two. And see [below](#where-it-is-slow) | **missed** |
| | no table slows the others | from 1.4 to 5.3 ms beside ten abusive tables | **missed** |

### [Scale](the-fleet-on-many-machines.md), on separate machines

[With thin replicas](the-fleet-on-many-machines.md#with-thin-replicas), one run each. All are void, since the machines' hosts were busy.

| Work | Target | Result | At `4b3ba48` | |
|---|---|---|---|---|
| The Fleet on 12 nodes for 15 minutes, at `048999b`† | p50 at most 2.5 times the ceiling's | 26.5 ms; 2.5 and 3.6 times the ceiling's two runs | 52.5 ms | **missed** |
| | p99 likewise | 158 ms; 2.1 and 1.1 times | 162 ms | reached |
| Its peak on 32 nodes for 15 minutes, at `1fa2eab`† | 1,000,000 cuts/s, and none fails | 999,956, and none failed; an eighth could not be checked | not run | reached |
| | 50,000 commits/s beside them | 27,532; some writes starved, and there were five elections | not run | **missed** |
| | p99 at most 3 times the ceiling's | 338 ms; 3.6 times | not run | **missed** |
| A read replica of the Fleet, at `048999b` | 1 GiB, and serving in 3 s | 961 MiB with `-Xmx640m`; 2.3 s | 5.5 GiB; 22 s | reached |
| One machine, 3 nodes of 4 cores, half the Fleet's readers | p99 of 5 ms, p99.9 of 25 ms | [21 and 55 ms](../decisions/generational-zgc.md#on-one-machine) on ZGC over 11 minutes; 12 to 13 and 23 to 25 ms on G1 over 40 s | 24† and 44† ms over 40 s | **missed** |

The next are with full replicas. One run each, at `7ca8048`, on 12 nodes at most. The machines' hosts were busy, so all runs but one are void. [The larger runs](larger-runs.md) were
not repeated, and three rows say so. [A still earlier commit](busy-hosts.md) did better on calmer hosts, and missed both cut p99s too.

| Work | Target | Result | |
|---|---|---|---|
| The Fleet, for 15 minutes† | cut p99 of 10 ms | 142 ms; with no consensus, 33 | **missed** |
| | commit p99 of 25 ms | 92 ms | **missed** |
| | no drift | from 143 to 106 ms; such noise would hide it | **not shown** |
| | 6 GiB a node | 5.5 GiB | reached |
| Its peak† | 50,000 commits/s | 26,000 to 39,000, beside fewer cuts; both runs ended early | **missed** |
| | 1,000,000 cuts/s on 32 nodes | not run on this code. At the earlier commit `7756620`, 999,979, and none failed | **not shown** |
| | cut p99 of 10 ms | not run on this code. At `7756620`, 236 ms | **missed** |
| Capacity at 3 to 24 nodes† | 80% of linear | not run on this code. At `7756620`, 13,755 to 110,041 cuts/s, from a starved start | **not shown** |
| The leader is lost† | 1.5 s without service | 0.51 s | reached |
| An empty replica joins† | serving in 30 s, with the others unharmed | 22 s; they were | reached |
| An empty voter joins† | the same | 38 s; their p99 rose from 66 to 120 ms | **missed** |
| One of three zones is lost | keeps serving | no cut failed; the longest wait was 0.29 s at 2 ms apart†. For 30 ms, see [above](#across-machines-and-zones) | reached |
| A slow replica† | slows no one else | a p99 of 51 ms against 50; voters sent their peers a fifth more | reached |
| A rolling restart under load (`RollingRestartIT`) | fails no request | none | reached |

### [Reliability](torture-and-promise-checks.md)

These runs are of `7ca8048`.

| Work | Target | Result | |
|---|---|---|---|
| Torture | 60 minutes, 20 seeds and 500 faults, with no violation | 69 minutes, 23 seeds and 559 faults, with none; none in 7 rushes either | reached |
| Restores under faults | no violation | in 1 run of 4, [a sound backup was refused](torture-and-promise-checks.md#what-failed); none in the runs after the fix | reached, after a fix |
| 256 hand-offs at once (`ConsistentCutsIT`) | none refused | none | reached |
| Planted bugs | seven or more, each reported | 10 of 10 | reached |
| Columns added amid 64 hand-offs | 20 at 50,000 cuts/s, with no mixed cut or refusal | 20 by name and 5 with unique fields, at 51,885 cuts/s, with neither | reached |
| Power loss, partitions and TLS on separate machines | nothing lost | 8 power losses and 9 partitions in each of 2 runs, with no violation | reached |
| A pinned cut, with and without a majority | scans the same at 595 s | both did | reached |

### The data

One or two runs each, on a shared machine, of the stores, workers and engines as they are at `7ca8048`. The worse run decides.

| Work | Target | Result | |
|---|---|---|---|
| [One worker pool](workers-before-segments.md#a-pool), on 4 cores, at `fb314f3` on a VM | 1,000 tables of 100 events/s within their period of 30 s, in 4 GiB | from the log into files, no event stayed over 29.2 s in 15 minutes; 1.4 GB | reached |
| | the same, through a row store | 113 s on SQLite; 500 tables kept the period | **missed** |
| | a broken table delays no other | 30.0 s beside 100 tables whose logs hang, against 29.2 without them | reached |
| A wrong or silent store at `table create` | reported within 10 s | 7.6 s for a whole command, on a busy machine | reached |
| [From the log into files](workers-before-segments.md#one-large-table) | 400,000 events/s for five minutes, with hand-offs keeping up | no event stayed over 42 s; 1.5 cores, 2.4 GB | reached |
| | the same, beside heavy other work | 47 s; 1.8 cores. An earlier commit took 84 s once, and nothing was mended | reached, but not always |
| [40 TB in 200,000 files](../decisions/large-history.md#a-later-run) | a cut is no larger, and folding keeps up | 317 bytes against 314; the slowest fold took 309 ms | reached |
| [A query's memory](../../docs/querying.md#speed-and-memory) | does not grow with the table | 228 MB for 1,000 files, 354 for 20,000 and 395 for 200,000 | **missed**, by a little |
| [A scan of history](queries-before-warm-engines.md#history-in-local-files) | 1.2 times a direct one | DuckDB 1.02 to 1.10, Spark 0.84 to 1.00, Trino 0.97 to 1.03 | reached on a local disk |
| [An old day, a count, five minutes and a group-by](queries-before-warm-engines.md#a-table-in-three-stores) of three stores, at `5895d78` | 1.5 times the same rows in files, plus 50 ms | medians of 82, 102, 117 and 366 ms in the slowest of four runs, against limits of 136, 108, 151 and 484 | reached at the median |
| One row by key, at `5895d78` | 100 ms | medians of 51 to 90 ms; the slowest took 293 | reached at the median |
| The old day and the key with ten times the recent rows, at `5895d78` | 1.5 times slower | 0.6 to 0.8 in one pair of runs. In the other 1.1 to 1.3, but 1.6 for a key in the log, where the files alone slowed by 1.3 | **missed** for that key in one run of two |
| A repeated scan of S3, at `5895d78` | twice the local disk's | 0.9 to 1.1, on S3Proxy | reached |
| | the same, beside heavy other work | DuckDB 1.02 to 1.23, Spark 0.81 to 0.99, Trino 0.98 to 1.14 | **missed**, by one query of nine |
| [From asking to a list of splits](queries-before-warm-engines.md#planning), 200,000 files, at `5f8c9f3` | p99 of 20 ms | 9.5 to 14.5 ms in four runs, one of them past the retention | reached |
| [`loadTable`](../decisions/a-front-that-keeps-up.md#measured), 1,000 a second at 400,000 events/s, at `5f8c9f3` | p99 of 250 ms on 8 cores, and never stale | 309 ms on Kafka and 537 to 1,619 ms on the local log, with the writers on the same 8 cores; 61 ms at 50,000 events/s. Never stale | **missed** |
| [Stock Trino through the front](../decisions/a-front-that-keeps-up.md#measured), at `5f8c9f3` | events visible within 1 s at p99 | 0.18 s, against 60 s through Iceberg's Kafka Connect sink | reached |
| | at most 1.5 times the sink's query time | 1.9 times, in both runs | **missed** |
| [A plain `UNION ALL`](what-a-cut-buys.md) | shown beside a cut | 49 of 100 answers wrong, against 0 of 50 | reached |
| TPC-H queries 1, 4, 6 and 12 (`TpchLongIT`) | the same answers while rows move | the same, at a scale of 0.01 | reached |
| The demo and torture on Kafka and PostgreSQL (`RealDemoLongIT`, `RealStoresLongIT`) | pass | they do | reached |
| `bin/fedcat demo` | about a minute | 58 s at `7ca8048`, after a first build of 79 s that downloads 241 MB | reached |
| `./mvnw verify` | 15 minutes | 10 minutes 48 s from an empty cache, on 32 cores that ran other tests too; 13 minutes 5 s on overloaded ones. Not timed on few cores | reached |

Two comparisons of designs were made once, on earlier code, and are only in the journal:
[manifests against a swapped snapshot](../decisions/commuting-manifests.md), and [corrections against hand-offs](../decisions/corrections-and-hand-offs.md).

## What the fixes since bcf4b43 changed

Each bug's file in [the journal](../README.md) has its cost. Every figure above is of the commit that it names.
The cost of the fixes in speed was measured at two commits, each in three runs that alternated with `bcf4b43d`, on a machine of 32 cores that did nothing else. Nothing was tuned.

| Work | `bcf4b43d` | `46dbc61e` | `bcf4b43d` again | `d643db5f` | Command, after `bin/fedcat bench` |
|---|---|---|---|---|---|
| Tidewater's cut p99, in ms | 5.09, 2.93, 2.16 | 3.04, 4.26, 2.45 | 5.02, 1.78, 1.78 | 1.78, 1.86, 1.78 | `workloads/tidewater.json --warmup 10 --duration 15` |
| Fenced hand-offs a second | 56,696, 55,060, 57,535 | 54,435, 53,212, 43,350 | 54,929, 53,833, 59,602 | 50,966, 48,599, 53,107 | `workloads/commits.json --mode commits --node-cores 2 --warmup 15 --duration 6` |

The p99 did not change by more than the runs differ. Commits are slower: by 6% and 7% at the medians, and by a quarter in the worst pair. The windows were short.
`d643db5f` had [one more round trip in each write](../bugs/catalog/a-leader-that-went-wrong-served-until-the-next-comparison.md), as the present code has. It made the next entry wait for that round trip too, which the present code does not.
At `983238d5`, which has the present design, three more alternating runs gave 44,521, 49,835 and 47,702 hand-offs a second, against 51,414, 53,635 and 55,200: **11% fewer** at the median.

- **Kafka.** `ingest` needs transactions. A topic with a limited retention is refused unless its location accepts that. The holds' topic needs as many replicas as the log.
- **Pools.** A round counts towards its queue's share only for its first 5 s of processor time, so long folds take more of the cores than before, and a queue that is full of long rounds runs one more.
  A local log whose holds, or whose roster, take over a sixteenth of the heap or 256 MiB is refused.
- **Collection.** One broken store stops the collection of its table. What a restore finds in a row or file store stays until an operator discards it.
  The collector looks for moved rows before it frees their source, and so reads a topic's records once more. Compressed batches are decompressed twice, and one that would fill the heap is refused.
  Uncompressed ones are walked once more. Each manifest is read whole and decoded twice, and a manifest or a footer that would take over a quarter of the heap [is refused](../bugs/queries/a-forged-manifest-or-footer-could-fill-the-heap.md).
- **Restores.** A restored lane records whose corrections it has undone and how many fields it had, in two more SQL tables. The salvage of a newer backup gives those rows up.
  A mover of a log that was attached or remapped after its table was created notes the log's name and mapping among its holds.
  The collector of a table whose definition has changed notes the table's row and file stores there too, and in one more SQL table of each row store.
  That note has the columns' names and fields. A detached row store keeps it, in a small database or schema, until the table is dropped.
  It also has the locations of the table's logs. The salvage of a restored table that has not been written reads the origins of all its rows, even if no store lacks anything.
  Each writer of a restored table first reads the origins of the rows that moved after the backup, until the first write to a row or file store.
  A roster keeps a note of each table name that has left its log, and a new local log has a `.never-held` file until its first hold. A log whose holds and roster were both lost needs a discard
  before it is trimmed again, and so does a local log that all its tables had left under an earlier release.
  Publishers and collectors enter every holder on the roster, and note among the holds each table on it that has none. That takes one more read of each board, and two new kinds of note.
  If a collector of an earlier release, or one without rights to the roster, ends a hold that another has entered, trimming stops until the roster is deleted. Deleting a roster that waits for a table now needs a discard as well.
- **Salvages.** A lane that has given up rows keeps [a note of their positions](../bugs/recovery/a-failback-revived-rows-that-were-given-up.md) in the catalog, and an older copy brings them back only once that is forgotten.
  Each restore keeps [the backup's end and revision](../bugs/recovery/a-salvage-revived-the-lost-catalogs-rows.md) of every row-store lane, in snapshots and backups too.
- **Long rows.** An ingest or a correction refuses a row of over 20 million characters. One that is there already [needs a larger heap](../bugs/workers/a-row-of-many-long-values-ended-every-pool.md) than before.
- **Writes.** Each waits for a read round before it leaves its node, and is answered only once a majority has applied it alike. That is one more round trip, also in a failover.
- **Voters.** A change of the voters takes up to three more entries of the log, one of them [of a new kind](../bugs/catalog/a-late-removal-undid-an-add-that-changed-nothing.md).
  Witnesses' generations go [by name and address](../bugs/catalog/a-removed-namesake-outdated-the-witness.md), so each Raft message is nine bytes longer for each member, and a name can have at most 100 addresses.
- **Budgets.** The catalog refuses tables, claims, grants, history and pins that its voters could not hold.
- **Security.** Pools, fronts and SQL servers of a secured catalog do not start without a list of locations. Clients are sent only to the read replicas that `security.replicas` names.
- **Queries.** JDBC gets times as text unless it says that it runs in UTC. The front refuses files that stock engines would filter wrongly.
  JDBC's `setTimestamp`, a `setDate` up to 1 January 1970, a huge `setLong` and values that the driver would alter are [refused](../../docs/sql-server.md) unless a property allows them. So is a `float` of `-0.0` in Trino.
  JDBC gets nested dates and times as text, and a bound half is refused where the query casts it to a whole number.
- **The cache.** It has two more directories, `notes` and `renumbered`. Each round of a collector lists the second, and rewrites its notes while replaced files wait.
  The front [copies the attached files](../bugs/queries/a-column-that-the-owner-added-too-closed-the-front.md) that have a column which the table had added by itself.

## Known weaknesses

Independent reviews have found [many bugs](torture-and-promise-checks.md#bugs-found-by-the-independent-reviews) that lost data or gave wrong answers, and each new review has found more. The bugs that are still open are the README's [known issues](../../docs/known-issues.md), and [the journal](../README.md) has those that were fixed.
The first list below has the limits that no design can remove, each with its reason. The others are weaknesses that a design could.

### Limits that no design can remove

Data can go wrong unnoticed in these cases.

- Most of the voters' disks go back at once, and their machines reboot. No evidence is left anywhere.
- A voter's witness goes back with its disk, as in a snapshot of a machine's memory, or the voter returns to a former host and reaches
  [only nodes that never heard of its move](../decisions/former-hosts.md#what-remains-undetectable). Both look exactly like a restart after a kill.
- A bit flips in an attached Parquet file, in a page that its writer gave no CRC, or in a footer's statistics before fedcat has seen them. Nothing says what they were.
- A stock engine reads a file that was damaged after the front last checked it. The engine opens the file by itself, and [verifies no footer](../bugs/queries/a-flipped-bit-in-a-footer-read-as-nulls.md).
- Through the front, two tables are two cuts, and Spark and Flink answer from their first cut unless their cache is off. Iceberg's protocol loads one table at a time, and an engine that caches never asks. Flink also [loses rows under a range filter](../bugs/queries/flink-orders-strings-in-two-ways.md) that compares a character above U+FFFF with one from U+E000 to U+FFFF, as on any Iceberg table: the front never sees the filter, and could only refuse Flink every table that has such characters.
- Overlapping HTTP requests are answered out of order. The network orders the replies, so only a client can mend that, as ours do.
- Kafka loses records that it acknowledged before they are published. No reader has seen them, so nothing can miss them.
- A topic is created again in the milliseconds between a collector's last check and its trim. Kafka deletes records by the topic's name, and takes no condition.
- Rows of an attached table reach another source after it was attached, and nobody runs `fedcat verify`. Only a scan of every key can show it.
- A store lies under the `write.data.path` of an Iceberg table that is not attached. Nothing at that path says so. The loss itself fails the scan.
- A backup is restored beside a catalog that lives on, and its quarantine is lifted before that catalog writes again. An idle catalog
  leaves the same traces in a store as a dead one. The old catalog's workers are [fenced](../../docs/recovery.md#restoring), and say so. Its rows and files are kept.
- Somebody else's mover writes wrong values. Whoever may move rows [may write any](../decisions/a-mover-that-lies-about-its-files.md). Rows that it leaves out are kept in their source, and `fedcat verify` finds missing and doubled ones.
- Somebody forges a row's checksums in a row store, or puts back a row's old version and removes the new one. Each position then has one sound version, and whoever can do that can write rows anyway.
- A lane is attached again after a truncation, and still holds records from before a column was added, or a float widened. Nothing tells them from the
  new records, so they lose their [marks](../../docs/real-stores.md#when-a-topic-changes-under-a-table), and may read differently than before.
- An ingest that succeeded is repeated, or a failed one is repeated without `--id` after most of its first rows were changed. Keys need not be unique, so equal rows may be meant.
- A client's own engine or driver gets something wrong that the server never sees. Trino compares a constant `REAL '-0.0'` or NaN in an `IN` list by its bits, and the JDBC driver ignores a `setMaxRows` of 8,192 or more.

Service is refused in these.

- Four namespaces together write more than the disks can keep for a long pin. Then either the pin or later commits must be refused, and it is the pin.
- An attached table's owner expires its snapshot. fedcat only reads there, so reads fail until the source is [replaced or detached](../../docs/lake.md).

### Where service stops

- After a reboot or a change of hosts, a voter waits to hear from **all** the others. Two [rare states of old disks](../decisions/old-disks.md#what-it-does-not-cover) need an operator to vouch.
- Nodes that get [a few percent of a core](torture-and-promise-checks.md#starved-nodes) do not recover from a reboot under load. One long silence of such a voter is unexplained.
- Nodes with half a core each and TLS [serve almost nothing](torture-and-promise-checks.md#faults-under-overload) while they are offered far too much.
- Nodes of one core [recover slowly from an overload](../decisions/restarting.md#restarting-in-a-crowd) in which some restarted: 3 to 4 s, and 11 to 40 s where other
  work shared the cores. They can also lose their leader with no fault.
- Followers wait for their leader as little as 50 ms. On stalling VMs that has caused needless elections, though none in the Fleet's latest run.
  [Waiting longer](../decisions/quick-elections.md#needless-elections) spared them, but helped no client and slowed real failovers.
- A bug in applying a request stops every voter, until an operator [upgrades them or skips the request](../../docs/runbook.md#an-entry-that-cannot-be-applied).
- A principal that may commit to some table can still slow the others, with large or costly commits. Cuts have no quota, though principals take turns.
- A reader that floods a node with cold cuts of megabytes makes other principals' median cut there [3 to 5 times as long](../decisions/sharing-an-event-loop.md#measurements), and their p99 over 100 ms.
  Parsing requests and TLS handshakes are not shared out between principals, and the kernel's socket buffers are in no budget of ours.
- A record that does not fit the schema stops its lane until an operator acts.
- [Worker pools](../../docs/workers.md#a-pool-for-all-tables) balance numbers of tables, not load.
- A table whose workers are separate commands has no row counts or publish lag in the console.
- Reads fail if PostgreSQL fails over to a standby that lags, until an operator [acts](../../docs/recovery.md#salvage).

### Where it is slow

- **Frequent new columns on thousands of busy lanes swell cold cuts.** An added column's [mark](../../docs/stores.md#added-columns) takes about a byte for each lane
  that moved, until the movers pass it. Tidewater takes twenty adds a second with a p99 of 1.0 ms. But on 16,384 lanes, ten a second make 1,000 cuts a second draw 306 MB/s†, so such a table needs unique fields.
- The Fleet needs read replicas. At [an earlier commit](the-whole-range.md) it filled one machine of 32 cores.
- The collector's [short pauses](../decisions/short-pauses.md) cost memory: a node with 200,000 tables had 3.9 GiB. One node [kept 144 MiB more](speed-at-7ca8048.md#memory) after its machine had stood still.
- Where the machine is slow to supply fresh memory, a growing heap stalls a node. One workload had a p99 of 21 ms, and [1.4 with `-XX:+AlwaysPreTouch`](the-range-at-7ca8048.md#cliffs-that-remain).
- At the highest rate of hand-offs, one run of three had a cut p99 of 150 ms, against 16 and 22, [while the nodes' heaps grew](speed-at-7ca8048.md#capacity-and-commits).
- A query about the past reads its table's commits one by one from disk. A collector does that for all retained commits when it starts, and [then only for the new ones](../decisions/retention-updates.md).
- A leader whose processor is slow keeps the lead. At the Fleet's peak, writes once [waited 19 s](../decisions/retention-updates.md#the-fleets-peak-writers) behind such a leader.
- Small nodes [shed cuts at the onset of a load](../decisions/throttling.md#measurements) that `4b3ba48` served in full. We do not know why.
- A client that reads less than three times a second keeps no standby connection, so [it waits longer in a failover than etcd's](a-fair-yardstick.md#failover).
- Small, cold nodes take a sudden crowd badly. At an earlier commit, [cuts failed](larger-runs.md#the-curve) when 72,000 clients began at once on 24 of them. We have not tried it since.
- Tables share a node's collector, so one with very many commits raises the p99 of the others, from 1.4 to 5.3 ms.
- While readers are busy, the leader spreads a burst of hand-offs over seconds, and a new leader takes 10 s to allow the highest rate.
- In an [overload](../../docs/admission.md), the Python client waits out its timeout, and so does a client whose connections are refused with TLS.
  Movers' cuts are refused like any others, so hand-offs lag.
- A reader who floods a read replica with misses makes other readers' cuts there [two to four times as slow](../decisions/thin-replicas.md#what-a-hostile-reader-did-to-it).
- A read replica passes every read but a new cut to a voter, and cannot serve a table of over 12 MiB.
- One catalog is one Raft group, held in memory and applied by one thread. Only its history is on disk.
- Without a [renderer](../../docs/cache.md), logs and row stores are scanned in full. With one, a query still decodes the last second of rows, and was timed only at 10,000 events a second and with keys that rise. Scattered corrections cost the renderer a copied file each.
- With 60 million recent rows, `count(*)` takes 113 to 139 ms, which is 20 ms over 1.5 times the files plus 50 ms.
- A process's first query, and its first filter on each column, read every manifest.
- The Iceberg REST front writes a snapshot for each query of a busy table, which about doubles a short query's time. Its files take as much space as the log, and each front decodes the log for itself.
- `fedcat sql` reads files beyond about 16,000, and those on S3 that its local copies have no room for, at several times the cost.

### What is missing

- A row can be corrected only while it is in the row store. A lane in PostgreSQL takes about 1,590 columns in its life.
- The plugins only read, and fit only Spark 4.3 and Trino 483. The Python client reads no store.
- Other engines read through [the Iceberg REST front](../../docs/iceberg-rest.md#what-you-do-not-get), which gives a cut of one table at a time, and refuses an attached table whose field ids differ from the table's own.
- Those engines cannot read around the cache. A query fails if a cached file that it has planned on is deleted, and they fail on a damaged file until a front finds it, at 32 MiB a second.
- The [SQL server's limits](../../docs/sql-server.md#limits) let one principal hold half its slots, and keep it busy starting runners. It has no metrics.
- There is no audit log, and disks and backups are not encrypted.
- A dropped table's stores are freed only if a collector runs within a week.

### What has not been tried

- Production, a data centre's network, macOS, and a machine of two cores.
- AWS itself; a real schema registry or OIDC provider. The tests use S3Proxy and stand-ins. Three Kafka brokers have been tried only under a light load.
- Tidewater's rate of events into a row store (200,000 a second was shown), or on Kafka and PostgreSQL.
- The Iceberg REST front on a machine of its own, on real S3, with a large row store or on 200,000 files; and engines other than Spark 3.5 and 4.1, Trino 483 and Flink 2.1.
- The Helm chart [on Kubernetes](../../docs/kubernetes.md#what-was-tested), and the image on its default base. The SQL server under load, or with any client but Java's JDBC and ADBC drivers.
- A worker pool on Kafka, PostgreSQL and S3 with more than 120 tables, or timed there; or with one table at Tidewater's rate. Each table has Kafka clients of its own.
- Spark and Trino from their own archives and scripts. We start both from Maven's jars.
- [reliability.md](torture-and-promise-checks.md#what-is-not-covered) lists the faults and promises that no check covers.
