# Warm queries

Date: 2027-01-08. Area: queries. Status: decided.

## The problem

On Tidewater's table at 400,000 events a second, a query on the SQL server took 2 to 8 s, where plain DuckDB takes 1 to 43 ms for the same rows in one local file. At rest the server
answered a quarter to a half as many queries as DuckDB. Part of that was the cache falling behind, which the publisher's segments cured. This entry is about the rest. A profile showed that nearly
nothing survived from one query to the next: not DuckDB, not a checked copy, and at 768 MiB not the runner.

The roofline is DuckDB's own scan of local files whose footers it has cached. Beyond that a query must take a cut (1 ms), learn the cut's newest segment (one GET), and fetch it (another).

**Method.** Unless it says otherwise, a figure is from four cores of a busy host, on 8 million of the benchmark's events. So trust processor time, and not latency. "The five" are the benchmark's
kinds of query in turn. Most are single runs of some seconds after a warm-up.

## What DuckDB costs by itself

| Processor time in ms | Start and stop | A count | The last 40% | A group-by | One key |
|---|--:|--:|--:|--:|--:|
| The yardstick: one file, Snappy, default settings | 67 | 2 | 54 | 172 | 71 |
| The same with `async_threads = 0` | 24 | 1 | 46 | 159 | 30 |
| Our files as they were: zstd over plain integers | | 4 | 53 | 181 | 28 |
| No compression | | 3 | 15 | 75 | 26 |
| LZ4 | | 4 | 24 | 90 | 25 |
| zstd over `DELTA_BINARY_PACKED` | | 4 | 23 | 96 | 41 |
| The old format in 500 files | | 56 | 126 | 362 | 115 |
| The same, footers not cached, and default settings | | 145 | 238 | 456 | 213 |

- **DuckDB starts 128 threads for I/O on this machine,** which was two thirds of its start. Our files are local and have just been checked, so they are off.
- **The encoding matters more than anything in the engine.** The Java writer now packs narrow integers, and leaves random ones plain. I had first asked for plain integers everywhere, which was wrong.
  Rewriting the local copies without compression would have gained as much, for twice the disk and a second encoder. Nobody built it.
- **A file costs 0.1 to 0.2 ms in each query,** even with its footer cached. So segments must be merged.
- **A prepared statement is planned again when it runs, and then streams from one thread.** One key took 43 to 57 ms prepared and 17 to 26 ms directly, in four alternations (48 to 62 against 30 to 42 ms of processor time).
  A query is still prepared, for its columns and its errors, which takes 1 ms.

## Decisions

**A DuckDB serves many queries.** Its confinement cannot be changed once it is set, which is why each query had its own. Now it is confined to its tables' directories of copies, and to the files that are read in place. It is used again only
by queries that name exactly those tables. So the second layer of the sandbox lets a query open an older copy of its own table, fetched under its own credential, where it used to allow only the cut's files. Linking each cut's files into
one fixed directory would have kept that exactly, for two system calls a file in each query. A DuckDB is shut down after an error, an interrupt or a spill, after any query that the sandbox would refuse, and after two minutes, since it never forgets a footer.

**A check of a copy held for 30 s** ([since withdrawn](../bugs/queries/a-copy-was-trusted-for-30-seconds.md)), unless the file's inode, length or time of writing has changed. A check within 20 ms of a write is not remembered, since the clock may not have ticked. What this gives up is a bit that the disk flips, in a file
that also leaves the page cache within those 30 s, outside the pages' own zstd checksums. Checking through a mapping in every query was the alternative: about 5% of a scan, but Java 17 cannot unmap. Files that are read in place are still checked before and after each query.

**Runners share copies through hard links.** One process for all of a credential's queries would share everything, compiled code too, but a kill would then fail the others' queries. With links no process needs to know what another is reading,
and a killed one needs no recovery. The room is one sum in a locked file, so a single credential may use all of it, where each runner had an eighth.

**A copy is filled by ranged requests, in parallel.** Iceberg's stream opens a new request at every seek, one after another: 3 s for 100 row groups at 30 ms. A file of up to 3 MiB takes one request, and sound parts are not fetched again.

**Each runner follows the tables that it is asked about.** It fetches new files, with the columns that were read in the last minute. Electing one follower would save cuts, but the others would still have to read each head and check each copy while a query waits.

**A row store's uncached rows stay decoded.** A memo by exact range would hardly ever hit, since the revision changes three times a second. So the next query asks for the differences between the two revisions, and reads only those and the new rows.

**A count takes whole cached files' rows from the index,** unless the table has dead rows. A plain `SELECT count(*)` takes those of the table's own files from its manifests too, since DuckDB would pass every row through the view's union.
Their footers are still checked, so that a count fails when one is lost.

**A query that runs alone gets a thread for each core, and one in a crowd a share.** Eight queries of 32 threads would leave a pool's 20 threads about two cores. `SET threads` takes 3 to 5 ms, so there are two sizes, each with DuckDBs of its own.

**A new runner rehearses.** Its first query takes 3 to 4 s and 5 to 8 s of processor time, mostly to load classes. While its credential has other runners, it first repeats the last four quick queries, and calls wait for whichever runner is free first.

**A runner is kept until it has 768 MiB and a quarter of `--query-memory` while idle,** and gives back a heap that a query has grown. Its optimising compiler starts 20 times later than usual, since eight runners each compile the same planning code.
That gain was not timed apart, and it may be part of why planning is slow.

## What failed

- **Runners under `nice`.** It was meant to protect workers on the same machine. On a busy host it cut the server from 30 to 7 queries a second, so it is gone.
- **Letting `CREATE VIEW` bind.** It looks for every file, before the DuckDB's reach has been compared with the query's. `DEFER_BINDING` avoids that, and one pass over the files.

## Gains

| | Before | After | Plain DuckDB |
|---|--:|--:|--:|
| The five on S3, one client of the server, the old file format: processor time a query, and queries a second | 271 ms; 10 | 121 ms; 19 | 49 ms |
| The same with eight clients, 16 s after they began | 353 ms; 10 | 123 ms; 30 | 50 ms; 65 |
| The five on a local table of 4,000 rows, from Java | 100 ms | 26 ms | |
| A count of 4,000 local files, in the sandbox | 1,277 ms | 761 ms | |
| One file of those 4,000 | 111 ms | 28 ms | |
| 400,000 rows of eight columns, from Java | 1,930 ms | 1,053 ms | 1,136 ms |
| The same through the server | 2,530 ms | 2,024 ms | |
| One `fedcat sql` on S3 | 9.6 s | 8.1 to 9.2 s | |

The first two rows have the reused DuckDB, the remembered checks and the shared copies, which were not timed apart. By the first table, the reuse alone is worth 67 ms and the I/O threads about 20.

With the new file format and all of these changes, eight clients got 41 queries a second on the four cores, and 64 got 40, none refused. Plain DuckDB got 80 and 65. So on a table this small the target of 80% is missed:
a query's fixed 30 ms are over half of DuckDB's whole cost. The runners took 20 s to warm up there. One runner stayed at 384 to 403 MB, and its copies at 219 MB, over 5,500 queries in three minutes.

## The whole scenario

Single runs of `bench-queries tidewater` at 18370fec, on 32 cores of their own, for 25 to 40 s after 25 to 35 s. The host was somewhat contended in all but the run with delays. None of 267,000 answers was wrong.

| p50 / p95 in ms, at five queries a second | Target | Steady | With S3's delays | Before |
|---|--:|--:|--:|--:|
| A count | 52 / 52 | 77 / 4,603 | 76 / 244 | 2,200 to 8,300 for each |
| The last 30 s | 75 / 87 | 169 / 4,598 | 124 / 254 | |
| A group-by | 103 / 123 | 163 / 4,445 | 180 / 465 | |
| An old range | 66 / 76 | 115 / 4,177 | 102 / 315 | |
| One key | 95 / 107 | 121 / 4,108 | 120 / 542 | |
| From an acknowledgement to an answer, p50 / p99 | 1,000, or 2,000 with delays | 628 / 8,396 | 950 / 1,364 | 6,100 to 8,500 |

**All of these are missed, but for the freshness with delays.** The steady run had one stall of 6 s, which held up the front too, and whose cause was not found. It is all of that run's p95.

- Eight clients got 91 queries a second at rest, where plain DuckDB got 84. Under the events they got 34 against 107, which misses 60%, and the server used only 13 cores. Sixty-four clients were not run there.
- After a kill of the server, new events were hidden for 13 s, and the last answer over its target came at 29 s. A frozen server was not run.
- The runners grew from 3.6 to 5.8 GB within the steady run, and from 3.7 to 3.9 GB in two others. No run lasted 15 minutes, so flat memory and disk are not shown.

A query's phases in the steady run, as medians in ms:

| | Parse | Cut | Trial plan | Waiting for the cover | Fetching cached files | View and preparing | Running | Plain DuckDB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A count | 3 | 2 | 9 | 0 | 2 | 11 | 20 | 1 |
| The last 30 s | 3 | 2 | 10 | 4 | 16 | 14 | 62 | 16 |
| A group-by | 3 | 2 | 7 | 0 | 11 | 14 | 102 | 35 |
| An old range | 3 | 2 | 10 | 9 | 6 | 15 | 35 | 11 |
| One key | 3 | 2 | 7 | 0 | 12 | 14 | 55 | 30 |

Planning takes 26 ms of the 50 that are allowed, where I had expected 10. Every query also passed 15,000 to 55,000 of the row store's uncached rows through Java, which is probably most of a count's 20 ms. A cut had about 35 cached files.
Afterwards, timestamps came to cross into DuckDB as numbers, and the rows kept for a lane were raised from 32,768 to 131,072. Neither was timed.

## What is left

- Keep the row store's uncached rows as a local Parquet file, or render them sooner, so that DuckDB reads and skips them by itself.
- Find what the server waits for under eight clients and the events. Running took twice as long as at rest, with cores to spare.
- Planning is a dozen small statements. The stand-in tables could stay between queries, and the view could have only the needed columns.
- Recorded classes cut a first query from 8.1 to 4.9 s of processor time, and to 2.8 with only the quick compiler. Runners have no such record yet.
- A result passes through Java objects on its way to Arrow. DuckDB could export Arrow itself, if the refusals of values that drivers garble were applied to its vectors.
- A query waits for a merged or handed-off file, although it still has the files that this replaces.
- A file that is read in place is opened four times in each query: twice to check it, and twice by DuckDB.
