# How a cut becomes SQL

Date: 2027-01-04. Area: queries. Status: decided.

## The problem

A query must read one cut however often it names a table, open only the files that it needs, stream its result, and
fail rather than return fewer rows. DuckDB's Java driver lets us add table functions, but no catalog, and it tells a
function which columns are wanted but nothing of filters.

All timings here were measured on a shared 32-core machine with a load of 50 to 70. They are medians of nine runs with
four threads, taken before the change under "Order in a stream", and only their proportions mean much.

## One database to a query

DuckDB's own parser lists the tables (`json_serialize_sql`). We take one cut of them all, open an empty in-memory
database, and define each table as a view: `read_parquet` by field id for its files, and a table function for its lanes.

A long-lived database whose views are replaced was the other way. We did not build it. Concurrent queries would need
names of their own, and the planning below changes a setting of the whole database. A new database costs 35 to 46 ms a
query, measured with `SELECT 1`. In return a query cannot see another's cut, and closing it frees everything.

Earlier research chose the table function over the appender and Arrow: it was twice as fast as the appender, and unlike
an Arrow stream it can be scanned twice.

## Skipping files

DuckDB skips row groups by itself, but only once it has opened each file. To skip files we need the query's filters
before we write the view.

Reading them from the syntax tree would mean doing a planner's work on joins, aliases and expressions such as
`now() - INTERVAL 1 DAY`, where a mistake loses rows. So the query is planned twice. First it is planned against empty
tables, with only the optimisers that move filters, and we read what reached each scan (`json_serialize_plan`). Both
plans share a transaction, so they agree on `now()`.

| Table | Query | fedcat | An open DuckDB, given every file |
|---|---|---|---|
| 10 million rows in 2,000 files | one id | 74 ms | 113 ms |
| | group by | 328 ms | 206 ms |
| 40 million rows in 80 files | one id | 73 ms | 11 ms |
| | group by | 195 ms | 156 ms |

So we add 40 to 120 ms to a query, and skipping pays from somewhere between 80 and 2,000 files that are in the page cache.
We have not measured it on a cold disk.

The price is that a plan's JSON is not a stable interface. Between 1.5.6 and 2.0.0 the filters' names changed, and so
did what their keys count. An unknown filter skips nothing. A misread key could skip too much, so `PruningIT` takes away
the files that each query should not need, and compares its answer with DuckDB's own on the same rows.

## Errors in a stream

We assumed that the driver reports errors. A query that ran out of memory failed with "Invalid result set", so we tried
each way of reading a stream, 10 or 25 times each:

| Driver | Read through | Error before the first row | Error after it |
|---|---|---|---|
| 1.5.6.0 | `ResultSet` | reported | **taken for the end of the rows** |
| 1.5.6.0 and 2.0.0.1 | chunks | reported | **taken for the end of the rows** |
| 2.0.0.1 | `ResultSet` | reported, without its message | reported |

Only the last never returns fewer rows, so we use it, and `StreamingIT` holds any later driver to that. What our own
scans throw is kept on the Java side. For DuckDB's errors we run the query again on the same cut, under
`EXPLAIN ANALYZE` and without streaming, to learn the message. So a query that fails before its first row takes twice
as long to fail. This should go once the driver is mended.

## Order in a stream

We turned `preserve_insertion_order` off, to let plain scans stream from all threads, and took it that `ORDER BY` would
still hold. Every test passed, since each sorted a few rows. A trial with 3.2 million rows came back out of order: on
four threads the sorted column stepped back 485 to 710 times with the setting off, and never with it on. So it stays on,
and `StreamingIT` now sorts a million rows.

Memory stays flat all the same. Streaming 4 million rows from files, the process peaked at 472 MiB, and streaming 40
million at 492 MiB. Both are single runs, with a Java heap of 512 MiB.

## Memory for each file

We took the list of files to cost little more than their names, of about 100 bytes each. `ManyFilesMeasurement` sums a column
over hard links to small Parquet files, with `fedcat sql` on four threads and a heap of 512 MB. Each figure is one run's peak
resident memory.

| The paths reach DuckDB | 1,000 files | 20,000 | 200,000 | For each file |
|---|---|---|---|---|
| as a list in the view's SQL | 275 MB | 514 MB | 2,140 MB | 9.4 kB |
| as one string in a variable | 268 MB | 374 MB | 1,139 MB | 4.4 kB |

To choose, we tried five ways on a bare DuckDB, over 200,000 files. It took 166 MB before it was given any.

| A list in the SQL | One string in the SQL | One string in a variable | A table, through the appender | `*.parquet` |
|---|---|---|---|---|
| 1,612 MB | 1,073 MB | 961 MB | 944 MB | 834 MB |

The pattern is no option, since it would read files that are not in the cut. But it shows that about 3 kB a file is DuckDB's own,
however it learns their names. On a bare DuckDB, files of 30 columns and four row groups cost 7.3 kB each.

So no way of naming the files bounds the memory, and `read_parquet` cannot take its names from a subquery. What does bound it is to
feed files through our own table function, which lists them as it goes. But then every value crosses into Java and back. Over 8
million rows in 16 files that first took 16 to 40 times as long as DuckDB by itself. Samples of the stacks showed two thirds of it in the
driver's fetch of a JDBC result, so files are now read through its chunks, and strings go back in batches. These are nanoseconds of
CPU for each row, the medians of five runs over 3 million rows:

| Query | Through JDBC | Through chunks (chosen) | DuckDB by itself |
|---|---|---|---|
| sum of a long | 653 | 306 | 53 to 56 |
| sum of a decimal, by a string | 1,283 | 583 | 60 |

We therefore do both, as a sort does that spills. DuckDB is told of 16 files for each MiB of its memory, and the rest come through
the function. With the default 1 GiB and a heap of 96 MB, still through JDBC, on a machine with a load of about 30:

| Files | 1,000 | 20,000 | 60,000 | 200,000 |
|---|---|---|---|---|
| Peak | 237 MB | 418 MB | 393 MB | 444 MB |
| Time | 3 s | 7 s | 27 s | 117 s |

The heap is smaller than above so that garbage cannot hide a list: with 512 MB the peak over 200,000 files was 602 MB. The cost is
time, about 2.5 ms of a thread for each file beyond the first 16,384.

Listing is now lazy too, eight manifests at once, and reads no ranges for a query without filters.

```sh
./mvnw verify -Dquick -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=ManyFilesMeasurement -Dfailsafe.failIfNoSpecifiedTests=false
```

## A flipped bit

Queries did not check a file's checksum, because it covered the whole file and they read only some columns. So a flipped bit gave a
wrong answer. Each column chunk now has a checksum of its own, in a gap before the footer that other readers of Parquet never see.

DuckDB cannot be made to check them, so we had to choose when to.

| When | What we found |
|---|---|
| as DuckDB opens a file, by a filter that calls our function on `file_index` | It was called for all 47 files even under `LIMIT 2`, and `ORDER BY ... LIMIT` failed inside DuckDB. |
| the same, with the function marked volatile | It was called for each row. A query whose other filter passed no row never called it, so damage could still lose rows. |
| **before the first row, for the columns that the trial plan reads** | Chosen. |

That would make `LIMIT 10` wait for the whole table. So when the plan has a LIMIT right above the scan, all files go through the table
function, which checks each as it opens it.

With the check, a scan of 80 million rows takes 1.02 to 1.13 times as long as on a bare DuckDB ([the figures](spark.md#speed)). That
includes the cut and the planning. The check ran on all 32 cores, from the page cache. Columns that do not fit in the page cache are
read from the disk twice, which we have not measured.

Manifests had the same hole. Iceberg deflates them, with no checksum, and a flipped bit changed a listing without an error. Had it
been in a range, a query would have skipped a file that it needed. They are now written with Snappy, to which Avro adds a CRC.

On the way we saw that DuckDB expects one row from `read_parquet` once it is given a schema, and so had been ordering joins blind. It is
now told the count.

## Smaller traps

- DuckDB takes every path for a pattern. Asked for `x[1].parquet`, it read `x1.parquet`. Paths are escaped, and the tests'
  stores lie under a directory named `it's [a]`.
- A Parquet file without field ids reads as all nulls, with no error. Attaching refuses such files.
- A plan that holds the constant NaN is not valid JSON.
- We guessed that 192 MiB would do for two threads. One column of 1 kB strings asked for 128 MiB at once, so each thread
  gets 256 MiB.
