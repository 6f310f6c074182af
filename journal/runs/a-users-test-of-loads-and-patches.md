# A user's test of loads, patches and shared runners

Date: 2027-01-08. Area: testing. Status: past.

What came after 16e4f065 was tried through the guides' commands, by a tester who had written none of it. Answers were compared with dictionaries in Python, or with DuckDB on the input.
The builds ran from 30ca2a1e to the fixes below, on one voter with a retention of 30 s. The pool was killed about once a minute. The machine was overloaded, so no time counts.

## What was tried

| Part | How | Result |
|---|---|---|
| Patches, in turn | Five tables from 90,000 rows up, on SQLite and a local disk or on PostgreSQL and MinIO. 141 random steps: corrections of 1 to 20,000 rows with repeated keys, deletes, ingests, loads, hand-offs, statements, changes of schema and pins. After each, all rows, counts, sums and filters by the SQL server and PyIceberg, and locally by Polars | 2,331 answers, none wrong. Polars failed on two tables |
| Patches, at once | 377 batches through an inbox, beside ingests, move policies and a busy front. Each answer had to be the state after one batch, and not older than the last that was confirmed | 3,311 answers, none wrong |
| Loads | Parquet and CSV from DuckDB, PyArrow, Polars and pandas, and CSV in Excel's manner; Hive directories; pipes; kills during the copy; three at once; 9 GB of decoded values killed between two commits and then repeated twice at once | Two bugs, below |
| Layouts | Nulls, days before 1970, late rows, a new layout, statements, `changes`, `purge` without waiting, `verify`, and a restore with an export | Right |
| The SQL server | Two principals with four readers each at random versions, beside statements, cancellations, and queries whose memory ended their runner | 2,552 answers in two runs, none wrong. All 186 reads of the other's table were refused, as were settings and temporary objects |
| Proposals | JSON with awkward names, Debezium with and without a schema, and an Iceberg table with a dropped and a renamed column | Right, but see below |
| `backup create` | The command or its node was killed after the draft appeared. The backup had one table, so hardly in mid-stream | The earlier file stayed whole |

## Fixed

- **A repeated load doubled its rows** after `attempt=1/` above the files became `attempt=2/`. Every such directory was part of a file's digest, column or not.
- **A `.csv.gz` of several members lost its later rows,** with exit code 0, if it was damaged or cut within a member's header. The JDK takes that for the end. Commons Compress, which Avro already brings, refuses it.
- **Polars panicked on a corrected row store** once masks shared a delete file. PyIceberg's callers now get a file for each mask. What that costs them under scattered corrections was not measured.
- **`bin/fedcat changes --parquet` always failed.** The launcher lacked Arrow's option, which the tests' JVM has.
- `nan`, `inf` and pandas' `1.0` for a whole number were refused, with the advice to use a decimal point. `1.000` still is, since it may mean a thousand.
- `purge` exits with 6, and not with the guide's 3, if it has saved a change.

## Left

- A file that was loaded from a plain directory is skipped, and reported so, when equal bytes come under `port=Busan/`, though that would give other rows.
- A CSV's `abcd` in a `binary` column is Base64, but DuckDB writes those four bytes so. The guide now says how it is read.
- `--from-topic` proposes `double` for a field with 1.5 and 2^53 + 1, which rounds the second, and calls a column `_` if its name has no ASCII letter or digit.
- `--from-iceberg` does not keep field ids, so the front refuses a table whose owner has dropped a column. The guide now says so.
- A `backup create` that is killed, even by SIGTERM, leaves a `backup-*.tmp`, which the next does not remove.

## Not tried

Spark, Trino, Flink and DuckDB through the front; JDBC and prepared statements; a runner killed from outside; proposals from Avro, Protobuf or a REST catalog; keyed tables under load; several voters or pools.
