# A front that keeps up with the log

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How can `loadTable` return a fresh cut within 250 ms at p99, 1,000 times a second, while 400,000 events a second arrive in 256 partitions?
>
> **Choice.** The front encodes its small Parquet files itself, decodes lanes in parallel straight into columns, and merges files in the background.
>
> **Deciding number.** The p99 fell from 21 s to 0.54 s on the same VM, and the front's use of processors from 4.1 cores to 1.7.
>
> **Status.** In use. The target is **missed** with the writers on the same 8 cores. It was never measured with 8 cores for the front alone.

## The problem

A stock engine reads only whole files. So before it answers, the front must write every record that was published since its last snapshot, and copy each file that a hand-off has cut through.
The publisher commits up to ten times a second, so that work has about 100 ms.

In the first design DuckDB wrote those files. On a busy machine it took 26 ms of processor time for a file of 256 rows, 3.5 µs for each further row, and over 5 µs for each row of a merge. Each row is merged twice.
The merges also ran while callers waited. A renderer beside the front did not help: it decoded every record again, and its files ended at other positions, so they had to be copied. An early run had a p99 of 38 s without it, and 39 s with it.

## The second design

- **A small writer of Parquet,** with one row group, one Snappy page for each column, plain numbers and dictionaries for byte arrays. The footer's classes are Parquet's own. It also reads its own files, so that a copy
  never makes rows. Any other file, and any that would take too much heap, still goes through DuckDB. We did not try Parquet's own column writers.
- **Sixteen threads decode,** each into its own columns. Handing lists of rows to one writer had the garbage collector copy them, which took 15% of the front's time.
- **Merges, and the listing that finds deleted files, run in the background.**
- **The front takes in another writer's files only when it lacks more than 131,072 positions.**
- **A snapshot's three metadata files are written at once,** which saves two round trips on S3.

The price is space. The front's files are larger than DuckDB's, and with their merged copies they take about as much room as the log's JSON, until the retention has passed.

## Measured

One VM of 8 cores ran everything: three catalog nodes, the producers, the workers, the front, the load and the checker. The workers had a low priority. Each request takes a cut first, whose time counts,
and the snapshot must be at least as new. The files of every different snapshot are read, and must have exactly the published events. **No answer was stale or wrong in any run.**

```sh
bin/fedcat bench-queries load-table --warm-up 120 --leave 60 --seconds 120 --retention 20    # the VMs had 24 GB of disk
```

| Design | Log | Events a second | Median, ms | p99, ms | Rows moved a second |
|---|---|--:|--:|--:|--:|
| DuckDB, at b43cc7c, for 60 s after 30 s | local | 400,000 | 12,059 | 20,664 | hand-offs had just begun |
| 5f8c9f3, on the same VM | local | 400,000 | 102 | 537 | 311,000 |
| 5f8c9f3, on two other VMs | local | 400,000 | 54 and 275 | 794 and 1,619 | 352,000 and 238,000 |
| 5f8c9f3 | Kafka | 400,000 | 17 | 309 | 460,000 |
| 5f8c9f3, on two VMs | local | 200,000 | 3 and 53 | 297 and 310 | all |
| 5f8c9f3, for 15 minutes with the default retention | local | 50,000 | 1.5 | 61 | all |

Builds just before the last rebase had p99s of 447 and 1,117 ms on the local log, and 316 ms on Kafka. One run of a draft, for 60 s, had 202 ms, and the next had 496.
With the local log at the full rate the machine had almost no idle time, and the movers fell behind, so those rates would not last. A new front needs time to warm up: the first two minutes had p99s of 1.6 to 9 s.

## Wrong guesses

- **We expected the quick writer alone to do.** Its first p99 was 15 s. The next three items are the reasons that we found.
- **Merges were thrown away.** A cover prefers large files, and a merged file is often smaller than its inputs, so the same inputs were merged again and again. A hand-off then had to copy 6 million rows. A merge now replaces its inputs.
- **A merge of a backlog grew quadratically,** since each new file decoded every old one. A merge now takes at most eight files of each lane, and its writers share the decoded files.
- **Choosing a cover was not free.** With a backlog of unmerged files it took 91 ms, and without one it takes 2.

## Against Iceberg's Kafka Connect sink

`fedcat bench-queries freshness` feeds one topic of 256 partitions with 20,000 events a second. Iceberg's sink 1.12.0, on Kafka Connect 4.0.2 with two tasks, commits every minute. It does not start on 4.4.0.
One Trino 483 on four threads groups all events of each table in turn, from one S3Proxy. The sink's catalog is a SQLite file, so loading its table needs no other process. Lag is the age, when a query is sent, of the oldest event that it misses.

| The front | p99 of lag, ms | The sink's, ms | Median query, ms | The sink's, ms | Ratio |
|---|--:|--:|--:|--:|--:|
| The quick writer, with one Kafka request for each partition (a draft, with a profiler) | 246 | 60,008 | 1,950 | 317 | 6.1 |
| DuckDB, at b43cc7c | 205 | 60,134 | 433 | 178 | 2.4 |
| 5f8c9f3, two runs | 179, 179 | 60,681, 60,362 | 281, 266 | 147, 138 | 1.9, 1.9 |
| A build just before the last rebase, two runs while the same VM was slower | 491, 254 | 60,452, 60,405 | 618, 505 | 300, 251 | 2.1, 2.0 |

Events are visible within 1 s. The query time **misses** its target of 1.5 times. In a profiled run, about half of the difference was the snapshot, which each query waits for because the table has always changed.
We put the rest down to the number of files: about 45 for the log, against the sink's two a minute.

Serving a snapshot that is up to half a second old would remove the first half. We did not build that, because a snapshot would no longer include every saved commit.
