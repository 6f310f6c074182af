# Decode a record before it is published

Date: 2027-01-08. Area: workers. Status: decided.

> **Question.** At 400,000 events a second, how can a fresh cut be as quick to query as files?
> **Choice.** A busy log's publisher decodes each round's records, writes them as a Parquet segment and a small head, and then publishes. Merges and hand-offs copy row groups. Pools share the lanes.
> **Deciding number.** On 32 cores the pool and a front cost 8.5 to 10.9 s of processor time for a million events. They cost 26 to 29 before, the target is 8, and the roofline 3.6.
> **Status.** In use from format level 12. The rival is `-Dfedcat.segments=never`. What was not measured is listed at the end.

## The problem

A review ran Tidewater's scenario at 3e28f9b0 on 32 cores. Each record was fetched five to thirteen times, and parsed by the renderer, each front, each early query, the mover and the collector.
A query took 3 to 5 s, the pool and a front cost 26 to 29 s of processor time for a million events, and a second pool was idle. The review's roofline is 3.6 s: a bare consumer (1.15), one conversion to Parquet (1.53) and one compaction.

The fault is the order. Once a record is published, everybody who needs it may be the first, so whoever falls behind makes all others do its work, on the cores that it needs to catch up.

## The rival: today's order, with a parallel renderer

It is two lines, in the commit "Render a busy table's files on several threads in a pool". Both builds ran `bench-queries tidewater --events 60000 --inserts 0 --corrections 0 --load-tables 20 --queries 0.2 --probes 0.5`
once, on four cores of a busy machine that also ran the stores and the load, before the new Parquet writer.

| | Events that left the log, /s | `loadTable` | Pool and front, s a million |
|---|--:|---|--:|
| One thread | 2,783 | all 800 timed out | 15.1 |
| Parallel | 3,289 | all 800 timed out | 13.6 |

Both collapsed, so the costs count only the work that was done. More threads do not help where the cores are taken by readers who decode the same records. It stays in, since it shortens a backlog.
The rival was not run on 32 cores with the new writer and decoder, so the gain of the order alone is not known.

## How a reader finds a cut's segments

| Option | Cost to a reader | Why not |
|---|---|---|
| In the cut | No request | A new field in every encoding of a cut, its deltas, the history and two clients, for data that may be deleted at any time. Only reasoned. |
| In the index, by listing | A LIST and a GET for each cut | A LIST of hundreds of names for each query, and an index could list records whose publish was never saved. |
| **A head whose name is a digest of the block's ends and marks** | One GET for each new version | Chosen. |

The name is also the fence. A head is written before its publish, which may be refused or lost, and a truncated log may then give the same positions to other records. A cut leads to a head only if it has the
very ends and marks, and later heads list a segment only once its publish was saved. A reader lists the heads only to learn how the lanes are divided.

The head is written after its segments and not beside them. That costs a PUT's delay, but a head that names a missing file would make the front give that file to engines, and a PUT cannot be taken back.

A head lists 20 s of segments, with positions as differences. The renderer keeps writing the index, so scrubbing, misfits, schema changes and a deleted cache needed no second mechanism.
The collector reads no head. It deletes those of one listing in its next pass, and counts a file as unused only after the heads that could name it are gone and forgotten.

## The shape of files

[The earlier plan](decode-once.md) regrouped files by lane, since movers took 16 lanes at a time. That decodes every row again. Now a file is a stretch of time in all lanes, a merge copies row groups,
and a hand-off takes the oldest whole files of all lanes. These are counts from `RenderPlanTest`, which follows the real plans for 180 s on 256 lanes, with a hand-off every 30 s.

| Plan | Events a second, and `leave` | Copies of a row in the cache | Most files in a cover | Rows copied after a hand-off |
|---|---|--:|--:|--:|
| By lane (400 s, from the earlier entry) | 400,000, 2 min | 1.1, each decoded | 560 | up to 599,808 |
| **By time** | 400,000, 2 min | 1.25, none decoded | 64 | 0 |
| By time | 400,000, 10 s | 1.02 | 28 | 0 |
| By time | 10,000, 2 min | 1.67 | 34 | 0 |

We had expected exactly one copy. A file's full size follows from what the log shows, so files are merged again while a new log grows. A log that moves into a row store keeps the earlier plan.

A hand-off takes a file only if the check that queries use shows all of it, and it has exactly the present columns. The mover still checks the log, reads back what it wrote, and the collector still looks for every origin before it trims.
The price is that whoever can write to the cache can now change stored rows, and not only answers. It lies in the same directory as those rows.

## Sharing a log

Fixed blocks would need eight for three pools, and so 32 commits and 64 files a second even with one pool. Instead each publisher has one block. We first thought of reading the members from the write claims,
with newcomers taking their share by force. But a claim that is taken over hides its holder, so three publishers can displace each other for ever, and force would also end an operator's repair. So members hold seats, which are pool claims on single lanes.
No rule of the catalog changed. Only a heavy log's claims are short, so quiet tables renew no more often. The table's own pool takes 0.6 of a share, which is a guess.

## What went wrong

The first run at 400,000 a second on 32 cores collapsed. Timing each round on four cores, at 170,000 a second, showed three causes.

| Cause | Before | After |
|---|---|---|
| A reply is capped at 32 MiB, which was exactly half of the room. So lanes that got nothing looked unusual, and their whole backlog was published. | 1.6 to 2.3 million records a round, of which 15 to 19% were decoded | up to 660,000, all decoded |
| The check asked for 32 KB of each partition. A backlog's batches have 128 KB, and a broker sends only the first such, so it took a request for each lane. | 10 s to learn a round's ranges | a whole round takes 1 to 2.6 s on those saturated cores |
| The one second of patience for the file store included the encoding. | A cold process gave up segments at once | Patience begins with the PUT |

The first two were mended together, so their gains are not separate. The lesson is that "publish without the segment" is safe only for a broken store. As a remedy for slowness it feeds itself. So a backlog is now
fetched by four requests at once, and keeps its segments up to 16 million records.

We also took any lane that stopped short for a backlog. But a reply ends where the broker begins a new file, which with small files happens in most rounds.

## Measurements

These are single runs of `bench-queries tidewater` at 400,000 events, 10,000 inserts and 100 corrections a second, on 32 quiet cores, at 18370fec. They include the new Parquet writer, decoder, collector, front and SQL server.
None of 267,000 answers was wrong, and no event stayed in the log for over 47 s. The producers were up to 3 s late in three of the runs.

| Run | Pool, s a million | Front | `loadTable` p50 / p99, ms | From an acknowledgement to an answer, p50 / p99, ms |
|---|--:|--:|--:|--:|
| Steady | 7.6 | 3.3 | 4.5 / 3,566 | 628 / 8,396 |
| Eight clients that never pause | 5.8 | 2.7 | 7 / 138 | 1,340 / 2,918 |
| S3's delays | 6.2 | 2.8 | 29 / 181 | 950 / 1,364 |
| The SQL server is killed | 7.2 | 2.8 | 4 / 87 | |

The first run had one stall of about 6 s, near the first hand-off, whose cause is not known. Each query still read 15,000 to 55,000 rows from the row store, whose files waited for the log's merges and then for a
second's pause. The renderer now lists them first and counts a round's time towards its pause. That was not timed.

A profile of the pool at 100,000 a second, before the collector stopped reading records, gave these shares of Java's samples: decoding 34%, the collector 21%, merging 13%, encoding 11%, heads 4%, and asking for ages 3%.
Merging decoded there, since a segment had under 32,768 rows. The compiler still took half of the process's time in its second minute.

`harness/rows/run --segments always` found no violation in 150 s and 42 faults on local stores. On Kafka and PostgreSQL it found none in 130 s, with 14 hand-offs from the cache. But that history was too short
to plant two of its 13 errors, so the run ended as undecided. An earlier one there failed because the checker could not yet read deletion vectors. An independent run on real stores, with 32 faults, found no violation.

## The index, and a day's rows

An index of 512 files or more now shares pages of 256 with earlier ones. A lane's revision rises with every write and would change every page, so the revisions are in the index and not in the pages.
With 20,000 files, a round that adds 300 and drops 300 writes at most two pages and an index of under 60 KB (`IndexTest`). Choosing a cover still walks all entries in memory.
A plan is lazy, so its limit of 2^32 positions is now 2^56.

## Not done

- **Scattered corrections still copy a file each.** Leaving holes in files makes every query read the corrected rows from the store, and patch files add a range for each correction. The front needs whole files in any case.
  The remedy is to mask corrected rows as dead ones are, with deletion vectors. This was only reasoned.
- **The time for which a killed or frozen pool hides events** was not measured on quiet cores. By design it is 1.5 s and a round if another pool runs. With one pool it is also the start of a JVM.
  One run with `--events 25000 --probes 1 --pools 2 --fault kill-pool`, on four cores of a busy machine, gave 40 s and no wrong answer. The probes had overloaded those cores before the kill, when the table already got only a version in 3 s.
  It shows that the other pool takes over, and that a publisher has no defence against neighbours with many threads.
- **Three pools against one** was not measured, since the benchmark cannot give each pool cores of its own. Only publishing is shared.
- **A thousand quiet tables** were not timed again. They write no segment or head. Each costs one more listing in a collector's pass, and at most one in 30 s for a renderer that is behind.
- A round's steps run one after another. With S3's delays, fetching the next round during the two PUTs would save about a third of it.
