# Rows enter, leave and change in a row store in bulk

Date: 2027-01-08. Area: stores. Status: decided.

## The problem

Tidewater's scenario on real stores moved 136,000 events a second through PostgreSQL, at 35 s of its processor time for a million. One corrector saved 240
corrections a second, and only 17 to 52 of 100 beside 10,000 inserts a second. The profile showed an unprepared `INSERT` for each hundred rows, which were then read back;
a transaction for each key in each lane, twice; and a count of every row in each survey and at each missed correction.

## The roofline

PostgreSQL 18 alone, by `psql`, on 400,000 of Tidewater's rows in fedcat's sixteen columns, with random keys. Two runs, on four cores of a busy host.
Costs here are processor seconds for a million rows.

| Step | Cost | WAL, bytes a row |
|---|--:|--:|
| Binary `COPY`, no index | 1.3, 1.4 | 214 |
| With the primary key | 2.5, 3.1 | 289 |
| With all four indexes | 4.8, 5.9 | 365 |
| `COPY FREEZE` into a new table | 1.2, 1.4 | 216 |
| Building the primary key, the key's index and the partial ones afterwards | 0.35, 0.65, 0.2 | 48 |
| Reading out as text; as binary | 0.9, 1.1; 0.7, 1.0 | |
| Counting; grouping origins into runs | 0.17; 0.3 | |
| `DELETE` and `VACUUM`; `DROP TABLE` | 0.45; 0.07 | 70; 0 |
| `ANALYZE` of a new table | 0.4 | |

So a row that comes, is read out once and goes costs at least 3.4 in a table of its own, and 6.7 in the lane's one table.

## What each change gained

One lane, through `RowStore`, on the same cores, with 2 million rows (500,000 for the old code). The old code ran twice, the others two or three times, and not in turn:
the host's load went from 30 to 190 meanwhile, so trust the processor times to about a quarter.

| In PostgreSQL | Old | `COPY` into `versions` | With parts |
|---|--:|--:|--:|
| Staging | 22.0, 22.8 | 6.4, 6.9 | 2.0, 2.1, 2.1; earlier 2.3 to 2.6 |
| Collecting, without the vacuum | 0.4, 0.5 | 0.5, 0.7 | 0.05 |
| Reading out | 2.2, 2.3 | 2.0, 2.2 | 1.7, 2.1, 2.1; with sorts 2.6 to 2.7 |
| Looking up 10,000 keys in one lane, ms | 3,500 and 16,800 | 35, 39 | 81 to 141, in 20 parts |
| Correcting 625 rows, ms | 54, 152 | 36, 39 | 34 to 78 |
| Reading 100 corrected rows, ms | 51, 64 | 3 | 4 to 9 |

| In fedcat, once compiled | Old | New |
|---|--:|--:|
| Staging into PostgreSQL | 8.4 | 0.9 to 1.4 |
| Reading out: processor time; the reader's wait | 3.2; 4.9 | 2.5 to 3.6; 1.2 to 2.0 |
| Listing origins for the collector | 0.22 | 0.02 |
| SQLite: staging; reading | 18.4; 6.2 | 16.4; 5.0 |
| SQLite: 10,000 keys; 625 corrections; 100 corrected rows, ms | 1,940; 100; 40 | 50; 90; 7 |

- **`COPY` from column batches.** `RowEncoder` sums and writes a batch's bytes, with no object for a number or a string. Rows are read back only if the table has a trigger or a column of
  another type, since nothing else can change what `COPY` is given. SQLite still reads back.
- **One statement for a lane's keys,** and lanes side by side. The array is hidden in a subquery, or the planner weighs each element.
- **The planner is told what to do.** The old code's 16.8 s for 10,000 keys came in its second run only, we think from a plan that read the lane. Tables that fill and empty within minutes never have
  good statistics, so each transaction turns off sequential scans, bitmap scans and sorts.
- **Pages are read ahead,** six at a time, because a row store of 16 lanes has one mover.
- **`differences` remembers** what committed revisions corrected. A cut asked once for each revision at which a file was cached, at 0.6 to 2.5 ms each. It now asks once for each lane that has changed.

## The whole scenario

These are single runs on four cores of a busy host, with the stores and the load on them too. Every answer was right. **400,000 events a second on 32 cores were not run.**

```sh
bin/fedcat bench-queries tidewater --load-tables 0 --queries 0 --probes 0 --route rows --events 50000 --warm-up 80 --seconds 54
bin/fedcat bench-queries tidewater --load-tables 0 --queries 0 --probes 0 --events 1000 --corrections 10000 --warm-up 25 --seconds 20
```

The first kept up, with a longest stay of 42 s, and saved all its 100 corrections a second. PostgreSQL took 12.1 s for a million events, which includes costs that do not grow with the rate, and the pool 32.5.
In the pool's profile, the renderer's copying of files that a correction or a hand-off had touched took a quarter, decoding the log a quarter, and decoding the row store a quarter.
The second saved 8,446 corrections a second beside 9,942 inserts, with all four cores full.

Each row is still read out of PostgreSQL by the renderer and by the mover, and by any front or query that comes before the renderer, at 2 each. The mover into the row store has the rows in memory, and could
leave them in the cache as a publisher does. That is the next thing to build.

## The layout

| Option | For | Against |
|---|---|---|
| The lane's one table | No change | 6.5 and 0.6, more WAL, and a key index that outgrows the cache |
| Declarative partitions | The planner prunes before it locks | A migration. Small stagings need an open partition, whose indexes are kept row by row: 4.8 to 5.9. Not built |
| **Parts that inherit from `versions`** | Every statement covers them, the salvage's and an earlier worker's too. No migration | Each statement plans each part, about 0.1 ms, and each lookup probes each |
| A block of rows in one `bytea` | Would cost PostgreSQL almost nothing | Needs a key index of our own, and is no longer rows in a database. Not built |

A staging of 20,000 rows or more gets a part, while its lane has fewer than 32. The bound keeps a transaction at some 130 locks, and a lookup at 32 probes. **So parts hold at most 3.2 million rows
of a lane,** and the rest cost what the middle column says. That covers Tidewater's rate with a stay of 40 s and a retention of 30 s. With the default retention of ten minutes it covers a fifth.
A day at that rate is 10 TB, and belongs in files. To go further, statements would have to name the parts that they need.

`pg_dump` holds a lock on each part for as long as it runs. A collector that waited for it would stop the lane, so after 300 ms it deletes the rows instead.

## Claims

A batch still claims every lane. Claiming only the lanes with a hit, and those that the keys hash to, would let a mover bring a second row with the key meanwhile, and a hundred random keys hit all 16 lanes anyway.
Instead the claim is short: under it, only the rows that have arrived since the first search are searched. A corrector used to wait for each busy lane in turn, and an ingest for a moment at which all
were free. Both now take the lanes as they fall free.

## The survey

A row that another program has removed is lost only when the log lets its record go. So the survey counts exactly the rows that the horizon has passed since the last round, at 0.2, and 4 million others in turn.
Counting every row newer than the horizon was the first idea, and would count each 20 times. A new collector starts from the store's oldest revision. If the last one had collected the row store but failed to trim the
log, those rows are counted only in their turn.

A missed correction counts a million rows. In a larger store, a row that was removed can thus be reported as missed. A trigger on deletions could make that exact, and was not built.

## Wrong guesses

- That `DELETE` and `VACUUM` were the reason for parts. They cost 0.45. The indexes that are kept row by row cost 4.
- That binary results would halve the cost of reading. They gain a sixth, so reading stays on plain JDBC.
- That parts would leave reading as it was. Without statistics the planner chose a bitmap scan and a sort, and planned the query for a page's longest row twice, which took longer than running it.
