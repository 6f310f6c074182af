# A lighter round, and a front that starts sooner

Date: 2027-01-08. Area: workers. Status: in use.

> **Question.** What grows with time in a front and a pool, why does a killed front need 18 s, and what do wide records, bursts and backlogs cost?
> **Choice.** A publisher checks only the lanes that need it, and reads a backlog ahead. A front records its classes, begins no export from an old cut, and does nothing whose cost grows with the retention.
> **Deciding number.** A restarted front loads 13,911 classes. In a busy pool, 39% of the samples in native calls were checks of the whole topic.

**Most of these changes have no measured gain of their own.** The one series of runs on a VM of 32 cores had a starved host, and a bug of ours. The shared machine had a load of 100 to 200.

## A survey of 16e4f065

Single runs of `bench-queries tidewater --queries 5 --warm-up 24 --seconds 20` on a VM of 32 cores, with MinIO. No answer was wrong. "Waits" are the seconds for which its cores waited for the host's, and its processor time.

| Option | Waits | Producers late, p99 ms | `loadTable` p50; p99 ms | Freshness p50; p99 ms | Pool; front, s a million |
|---|--:|--:|--:|--:|--:|
| `--hot-partitions 3` | 21 of 1,337 | 29 | 2.7; 42 | 542; 1,186 | 7.1; 2.5 |
| `--bursts` | 121 of 1,373 | 2,271 | 4.9; 69 | 670; 1,809 | 9.1; 3.1 |
| `--clients 64`, 15 s | 132 of 1,984 | 1,336 | 5.0; 75 | 1,582; 3,145 | 6.5; 2.0 |
| `--route rows` | 30 of 2,060 | 1,790 | 3,610; 8,381 | 1,522; 17,676 | 17.4; 4.5 |
| `--fault freeze-front`, 36 s | 26 of 1,488 | 34 | under 63 from 2 s after the thaw | 483; 1,240 | 7.7; 1.4 |
| `--extra-columns 50 --events 80000` | 465 of 1,517 | no report in 140 s | | | |

The 64 clients got 76 queries a second under the events and 92 at rest, against plain DuckDB's 86 and 70. Through the row store only 90,000 events a second moved, in a window that held the first hand-off.

## What a quarter of an hour's profile showed

| Where | Finding | Change |
|---|---|---|
| Front | Checking footers took 24% of its Java samples. Half of that parsed them, which grows with the files. | An own file's footer is only compared with its checksum. |
| Front | AWS's SDK was in 36% of the samples, mostly for checks and listings. | None. A lean S3 client of our own was considered, and dropped since it cannot be tried against AWS. |
| Front and renderer | They listed all of `cache/files` every 5 and 10 s. By count, the default retention leaves 20,000 files there. The benchmark's 30 s hide that. | After one page, they ask for each file that they need. |
| Publisher | A reply ends with one of the broker's files. A lane whose marked batch was a file's last looked unusual, and so the last batches of **all** lanes were fetched, twice. With files of 8 MB there are ten such ends a second. | Those lanes are fetched again, and only their marks are tested afterwards. |
| Publisher | The same whole check ran every 2 s, only to learn of new lanes and of a huge backlog. | It asks for the ends. |
| Pool | It had 821 pauses in 89 s, of 6.6 s together, which cost 35 s of processor time. Replies of up to 32 MB are humongous objects. | None. Regions of 16 MB were tried in a starved run, which showed nothing. |

The recording itself stalled the pool for seconds as it began, so it has more backlog than the run had. Before it, the pool took 4.7 s a million events and the front 1.45, from the fourth minute to the twelfth.
The front's resident memory rose from 1,341 to 1,435 MB in those minutes, and the pool's moved between 1.9 and 3.0 GB.

## Wide records

With 58 columns and 30,000 events a second on eight cores, a pool took 53 s a million. Merging took 9% of its samples, since it decoded every segment of under 32,768 rows. Fetches, decoding tasks and segments were all sized in rows, so such a round ran on one thread.
They are now sized in values, and a row group with half a million values is copied as it is.

One pair of runs on 16 quiet cores had 58 columns, 40,000 events and 3,000 inserts a second, and no SQL, for 25 s after 45. No answer was wrong. The new build also has all the other work of that day, and **only the old one's window held a hand-off**.

| Build | `loadTable` p99, ms | Age of the oldest unpublished event, p50; p99 ms | Pool; front, s a million |
|---|--:|--:|--:|
| 16e4f065 | 55 | 537; 1,239 | 53.9; 18.8 |
| This one | 32 | 274; 658 | 35.5; 18.0 |

## Reading a backlog ahead, and how that went wrong

While a round of a backlog is written, the next is fetched and decoded, from the ends that it is about to publish. It is dropped unless the next cut has exactly those ends, marks and schema.

**The first version made every backlog collapse.** Each fetch takes a quarter of what is left of the process's memory for rows, and the round being written held all of that. The next got 64 KB a fetch, in which no batch fits.
A lane whose batch does not fit is published whole, and its rows were then too many to decode. So every reader decoded them. My tests used the local log, which has no batches, and my short runs had no backlog.

`BacklogMeasurement` takes in 3,840,000 records from Kafka, with a heap of 2 GB:

| Version | Rounds | Positions in the largest | Left undecoded |
|---|--:|--:|--:|
| The first | 2 | 2,796,719 | 2,787,771 |
| Rounds of 96 MB, and fewer fetches in place of smaller ones | 11 | 506,113 | 0 |

The new figure for the oldest unpublished event showed an older fault, in 16e4f065 too: under a lasting backlog some lane was not published for 40 s. I reasoned two causes. Lanes were shuffled, and a lane at a file's end got nothing while others filled the replies.
Lanes now take turns, and such a lane always goes on.

A new log's first publish had no segments either, since those name the identity that it records. One lane now goes first.

## A killed front

On eight slow cores, a new front of 16e4f065 listened after 7 s, and its first search took 15 s more. It loaded classes all that time, of which 3,368 were lambdas.

A second run showed a cascade. All 2,000 connections waited for the first search, so no new cut came. The next export began from a cut that was 10 s old. A hand-off had taken that cut's files out of the index, so the front decoded their rows from Kafka, for 5.7 s.
The silence also counted as a pause, so the table was no longer busy, and each export searched anew.

| Change | Cost |
|---|---|
| A front that has been busy records its classes, for the next start | Once for a release: 100 MB, and 24 s of processor time on the shared machine. A read-only image needs `CACHE_DIRECTORY`. |
| It listens while it loads its native libraries | |
| An export whose cut is a second old takes a new one | |
| Callers who wait do not count as pausing | |

The recorded classes were measured by themselves, in turn, on crowded cores. A front was started and asked for a small table on MinIO until it answered.

| | Seconds | Processor seconds |
|---|--:|--:|
| Without | 11.1, 11.7, 12.4 | 9.4, 9.3, 9.3 |
| With | 5.2, 5.2, 6.5 | 4.5, 5.0, 4.6 |

These are single runs of Tidewater without SQL, and no answer was wrong. The first two shared their cores with a whole CI. **None ran at 400,000 events a second.**

| Fault | Events a second; cores | Result |
|---|---|---|
| `kill-front` | 40,000; 16 | The first answer came after 6.1 s, so 3 s is **missed**. No call took over 125 ms from 9 s on, and the p99 from 15 s on was 52 ms. |
| `freeze-leader` | 25,000; 8 | The oldest unpublished event was 1.2, 0.9 and 1.3 s old in the next three seconds. Its age reached 2.5 s later, as the cores were short. |
| `freeze-front --fronts 2 --s3-delays` | 40,000; 16 | Calls took up to 1.2 s in the first second, of which 1 s is the balancer's patience. They did again for 3 s after the thaw, while that front searched anew. |

Pools recorded their classes too at first. That was taken out: the recording competed with a cold pool's compiler, and another pool covers for a killed one.
One frozen front cannot be covered for at all, so the benchmark has `--fronts`, with a stand-in for a load balancer.

## S3's delays

[The floor](a-snapshot-costs-only-its-change.md#the-floor) stands: **a p99 of 50 ms is missed, and no safe design reaches it.** A version's callers wait for one GET of 30 ms and one PUT of 70.
The heads of a log and a row store are now fetched together, and while an earlier cut is exported, so that no version waits for several GETs in a row. One pair of runs on eight crowded cores showed no gain: the medians were 102 ms before and 121 after, when two recordings of classes ran too.

In a later run with the steps timed, a version took 38 to 41 ms to find at the median, 2 to encode and 81 to 85 to upload. The slowest call of most seconds took 128 to 168 ms.

These were reasoned, and not built:

| Design | Why not |
|---|---|
| Writers announce each commit while they upload, and fronts write a snapshot for each combination of announced commits | The metadata file needs the version, which nobody knows yet. It would have another id than the reply. The catalog has no channel for this, and polling S3 takes most of the lead. One unforeseen change in forty would still miss the p99. |
| Each writer writes the snapshot before its commit | The same id, and writers would take turns for 80 ms each. Three pools commit 15 times a second. |
| The catalog shows a commit to fronts first | A cut's version is the whole catalog's, so every table would wait. |
| Engines get the small files from the front | Not every engine takes an endpoint for a prefix. |

## Three pools

`log-to-files --events 1400000 --pools 3`, with two cores each, ran on a quiet host but with the collapsing first version. The two guests kept up, with rounds of 140,000 to 280,000 records in 260 to 550 ms, so at over 500,000 a second each.
The table's own pool, whose movers share its memory, got rounds of only 38,000. The run did not end in its 125 s, and nor did one pool at 550,000, or Iceberg's sink at 400,000. **So there is no ratio.** Moving is not divided.
By the profile, merging, moving and collecting cost about a quarter of what publishing does, which would allow 2.6 times with the present shares.

## A thousand quiet tables

`PoolMeasurement` with `-Drate=10 -Dseconds=120` ran once for each build, **side by side** and not in turn, with four cores for each pool. Every row was checked.

| Build | Cores in the first minute; the second | Peak MB | Longest stay, s | Wait to be published in those minutes, p99 s |
|---|--:|--:|--:|--:|
| 3e28f9b0 | 3.51; 3.51 | 1,310 | 30.8 | 1.1; 0.3 |
| This one | 3.05; 2.83 | 1,218 | 29.2 | **3.9**; 0.3 |
