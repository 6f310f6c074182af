# Decoding the log and the row store once

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How can a query pay only for what it selects, when a cut says nothing about what the log and the row store hold?
> **Choice.** A renderer keeps their rows as Parquet beside the file store, with an index beside the files. Each reader decides, against its own cut, which cached positions it may use.
> **Deciding number.** A group-by over 36 million rows took 0.3 to 0.4 s through the cache, and 8.4 s with statistics and pushed filters. Kafka cannot filter or project, and PostgreSQL's index won too little to keep.
> **Status.** In use by `fedcat sql`, Spark and Trino, for both stores. Both designs were built and timed. The simpler one is commit 81f04e4. [query-overheads.md](../runs/query-overheads.md) says what else a query paid for.

## The problem

An independent review put 30 million rows in files, and 3 million each in PostgreSQL and Kafka. A cut took 2 ms, and finding one key took 15 s, because every query decoded
both stores in full. At 400,000 events a second, two minutes of log are 48 million records. A stock Iceberg engine cannot read those stores at all, so it needs the rows as Parquet in any case.

## The two designs

The simpler design keeps bounds for ranges of the log and the row store, reads from the stores what those do not rule out, and finds a key through the row store's index. It also needs a worker that decodes each record
once, to make the bounds, so the trial borrowed them from the cache's index and left the files unread. It pushes only keys into SQL. Bounds already rule out the old day, and times are stored as text. It does not
answer `count(*)` from statistics, as a fuller version could.

These are medians in milliseconds from `fedcat bench-queries scans`, one run each, on VMs of 8 cores. The same rows all in files are in brackets. The VMs' speed varied, so the runs shown are those whose brackets are closest.
They were taken just before 81f04e4, with the same code for reading.

| Query | Statistics and pushed keys | The cache | The cache, with keys pushed into PostgreSQL |
|---|--:|--:|--:|
| One old day | 91 (35) | 89 (42) | 99 (44) |
| `count(*)` | 5,691 (32) | 110 (39) | 107 (41) |
| The last five minutes | 3,317 (57) | 117 (57) | 130 (58) |
| A group-by | 8,370 (279) | 364 (269) | 430 (345) |
| A key in history | 98 (48) | 119 (36) | 87 (37) |
| A key in the row store | 59 (41) | 77 (39) | 63 (39) |
| A key in the log | 2,358 (36) | 98 (39) | 75 (42) |

```sh
git checkout 81f04e4
FEDCAT_JAVA_OPTS=-Dfedcat.pushdown=all bin/fedcat bench-queries scans --repeats-without-cache 0 --repeats 8    # or =keys
```

**For the log, the cache wins** by 23 to 52 times wherever a query selects any of it. The designs tie where bounds rule it out.

**For the row store, the cache wins scans, and the index wins keys** by 14 to 32 ms here, and by less in another pair of runs. We still did not keep the index. A lookup takes a row that another program removed for a row that never existed,
where a scan notices the missing position and fails. A key would then have one answer with the cache and another without it, and the cache alone meets the 100 ms. Keys in random order would favour the index more, but
then the history's key column must be read in full anyway. They were not timed.

## Choices within the cache

**No catalog state.** Listing files in the cut would have cost a commit each second and hundreds of entries in each cut. An index beside the files costs a query one listing and one read.
Since readers check every entry against their cut, writers need no claim, and the newest index may come from anyone.

**Corrections.** A row-store lane's revision rises with every publish, so an earlier trial rendered whole lanes again and again. The store already indexes superseded versions, so
one query gives the positions that differ between two revisions, in either direction. After one correction in a lane of 140,000 rows, one row is decoded and one file is copied, however long the lane is (`CacheIT`). A salvage can give up a row that has no version
left to supersede, so it marks its revision, and the store then declines to answer.

**Whole files, not position deletes.** A hand-off or a correction leaves a file partly valid. Engines read the valid part by lane and position, and the renderer copies it to a new file inside DuckDB. Position
deletes would spare that copy, but three engines and every Iceberg client would have to apply them. They were only reasoned about.

**The shape of files.** One file for each lane and round would be 256 files a second. Files of all lanes are few, but each hand-off would cut through all of them. So new rows share files, and merging
regroups them by lane. `RenderPlanTest` follows the real plans for 400 s, at 400,000 events a second into 256 lanes. It hands off 16 lanes at a time every 30 s, leaves two minutes in the log, and writes no files.

| Merged files | Records decoded | Rows copied | Most files in a cover | Most rows copied after one second's hand-offs |
|---|--:|--:|--:|--:|
| Filled with as many lanes as fit | 160 million | 224 million | 475 | 1,313,642 |
| **Aligned to blocks of 2, 4, 8... lanes** | 160 million | 177 million | 560 | 599,808 |

```sh
./mvnw -Dquick test -pl stores/api -am -Dtest=RenderPlanTest -Dsurefire.failIfNoSpecifiedTests=false -Dseconds=400
```

**Deletion.** A cached file belongs to no version, so a retention cannot name it. We first thought of putting times and versions in the names, which needs no memory. But a frozen renderer
writes an old version at a new time, and could have made the collector delete files that were in use. So the collector watches: once no index has listed a file for two minutes, it notes the
catalog's version, and waits for the horizon to pass that. Writers use a file for at most 30 s without listing it in an index.

## Wrong guesses

- We tied a log's files to the epoch in the cut, expecting it to change only at an election. For the local log it is a mark that changes with every publish, so 20 rounds decoded
  8,400 records and not 800. Every answer was right, so only the test that counts work noticed. A published record never changes, and the comparison was dropped. The exception is a catalog
  and a log that are both restored, which could give cached positions to other records. So a restore empties the cache.
- We expected at most a million rows to be copied after a hand-off. The first layout copied 1.3 million, because its files straddled the movers' blocks.

## One thread

The review suspected that `SELECT * ... WHERE` ran on one thread, and it did: in 40 s of sampling, no two threads were ever in the scan together. DuckDB keeps the order in which rows were read, and
can do so for a Java table function only by reading with one thread. A table's rows have no order, so that setting is now off for a query that has no `ORDER BY` and no set operation.
