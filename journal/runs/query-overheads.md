# What a query through the cache still paid for

Date: 2027-01-05. Area: queries. Status: past.

> **Question.** With every old row cached, why did a lookup still take over a second, and a repeated scan of S3 thirty times the disk's?
> **Choice.** One fetch for all of Kafka's partitions, DuckDB's own reader for partly valid and remote files, and a query's fixed costs taken off its path.
> **Deciding number.** One old day fell from 1,190 ms to between 56 and 82 ms, where the same rows all in files take 46 to 57. A repeated group-by on S3 fell from 6,701 ms to 215, where the disk takes 222.
> **Status.** In use at 5895d78. Medians meet the targets. The slowest queries take three to four times the median, and `count(*)` misses with ten times the recent rows.

## The steps

`fedcat bench-queries scans` gave these medians in milliseconds, one run each, on one VM of 8 cores. The same rows all in files are in brackets. The VM's speed drifted, and the benchmark changed as the
wrong guesses below say, so only large differences mean much. Each step followed a wall-clock profile of the one before.

| Step | One old day | `count(*)` | A key in history |
|---|--:|--:|--:|
| No cache (a1213e9) | 8,835 (92) | 7,413 (79) | 9,614 (84) |
| The cache as first built (a1213e9) | 1,190 (116) | 1,408 (123) | 1,390 (108) |
| One consumer for all partitions; DuckDB reads partly valid files | 283 (120) | 501 (138) | 310 (107) |
| One fetch request; databases start and stop in the background | 171 (86) | 372 (46) | 175 (86) |
| A constant first column; one scan for all partly valid files; reading ahead (235c872) | 101 (38) | 98 (37) | 99 (37) |
| Corrections looked up during planning; large files checked in parallel (5895d78) | 56 (46) | 67 (25) | 66 (48) |

**Kafka's tail.** A query lacks about a second of each of 256 partitions. Each cost a fetch, a description of the topic and a request for its end. One consumer for all of them
still spent about a third of its time on the checks. A fetch request can name the topic's id and a leader epoch, and a broker refuses it if either is out of date. With the epoch that was published, an answer
therefore proves what the checks proved. Anything unusual, such as a new leader or an aborted transaction, goes the old way. So a topic whose transactions often abort gains less.

**Partly valid files.** Every correction made a whole file pass through Java until the renderer had copied it. DuckDB now filters such files by lane and position. A scan for each file took
milliseconds to plan, so they share one.

**A database for each query.** Starting and stopping DuckDB took about 45 ms of a 120 ms query, about half of it in returning memory to the system. Reusing a database would save the work, but a
sandbox cannot be undone, and a fresh database is why no query sees another's leftovers. So one spare is started ahead, and the old one stops in the background. That saves waiting and no CPU,
and queries that come back to back or together may find no spare.

**The renderer's pause.** With 250 ms in place of 1 s, a lookup in history took 88 ms (36) against 119 (36) on one pair of runs, and 161 (49) against 123 (40) on another. The default stays, since a shorter pause writes more files.

## S3

DuckDB's own S3 reader is an extension that it would have to download, and it checks no checksum. We did not try it. The old way copied the needed columns to a temporary file, and then passed every value through Java.
That second step was the cost: with DuckDB reading the copy, even the first scan fell from 6,817 ms to 465. Keeping the copy brings a repeated scan to the disk's time.

A copy is a sparse file with the original's checksums. So nothing records which columns it has: a hole fails its checksum just as damage does, and both are fetched.

## Wrong guesses

- We took `count(*)` to read no column. Below a `UNION ALL`, DuckDB reads the first, which cost 250 ms. In a sparse copy that column may be a hole. So the union's first column is now a constant.
- We ran the renderer in the engine's process. They shared a native heap, which DuckDB trims whenever a database closes, and both tables' queries were slow.
- A quickly checked answer left no time to start the spare database, and that fell mostly on the table in files, which flattered the ratio. Every query now follows a pause, in random order.
- A key in history was about 25 ms slower than a key in the row store. The folder had compacted only the live table, and one thread checked the whole large file that a lookup selected. Both tables are now compacted, which
  raised the brackets in the last row, and the check is parallel. It still covers row groups that the query skips.

## Not built

Corrections could go into small files of their own, leaving the large ones partly valid. That would spare the renderer its copying, which took a core at four corrections a second. But Spark and Trino
would then read most of the row store through Java, and the front needs whole files in any case.
