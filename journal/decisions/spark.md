# A catalog for Spark

Date: 2027-01-04. Area: queries. Status: decided.

## One cut for a query

Spark asks a catalog for one table at a time, and never says which query is asking. A DataFrame keeps the table that it was given,
and may be joined with another hours later. So a cut that is taken in `loadTable` is not the query's cut. We weighed three places.

| Where the cut is taken | Why not |
|---|---|
| in `loadTable`, shared by calls on one thread | Nothing marks where one query ends. Views and DataFrames bring old tables along. |
| in a rule of the optimizer | Spark optimizes each subquery by itself first, and each would take a cut. |
| **in a rule of plan normalization** | It runs once for a query, on all of it, before the cache is asked. |

We built only the third. The rule needs a session extension, which Spark finds in the jar by itself. If it has not run, a scan fails
rather than take a cut of its own.

The price is that the schema is older than the cut. `TableScan.on` follows each column by its id, and fails if one that is read
has been dropped or widened. A query also costs one cut for each table, and then one of them all.

Spark says when a query ends, but not when a plan that was only explained, or turned into an RDD, is done with. Such a cut is let
go when nothing refers to it any more.

## Reading files

Spark's own scan of Parquet would have been the least code. It can read by field id, but it pushes filters down by name, and after
two columns have swapped names that skips the wrong row groups. It would also need Hadoop's access to S3 beside ours, and check
no checksum. Reading through DuckDB, as `FileStore.read` does, takes 6 to 10 times the CPU of an engine's own reader
([measured](sql-on-duckdb.md#memory-for-each-file)).

So we hand Spark's vectorized decoder a stream of the store's checked bytes, and a footer with only the row groups that we chose.
Each byte is fetched once. We lose Spark's skipping by dictionaries and Bloom filters, and are tied to a class that is not a public
interface.

## Speed

`HistoryScanMeasurement` scans 80 million fresh rows of six columns in 160 files, through the catalog and directly, turn about, and
compares the answers. Spark had two workers of two cores, and DuckDB four threads. Files came from the page cache. Other work kept
the load of the 32 cores at about 30. These are the medians and ranges of seven runs, in milliseconds.

| Engine | Query | Through the catalog | Directly | Ratio |
|---|---|---|---|---|
| Spark | group by, two columns | 6,007 (4,982 to 6,443) | 6,140 (4,873 to 6,879) | 0.98 |
| Spark | every column | 11,949 (10,445 to 12,556) | 12,040 (11,525 to 13,041) | 0.99 |
| Spark | a filter that skips no file | 1,648 (1,575 to 1,924) | 1,748 (1,667 to 2,248) | 0.94 |
| DuckDB | group by, two columns | 314 (300 to 335) | 291 (280 to 304) | 1.08 |
| DuckDB | every column | 2,432 (2,378 to 2,472) | 2,384 (2,353 to 2,411) | 1.02 |
| DuckDB | a filter that skips no file | 695 (596 to 809) | 615 (574 to 681) | 1.13 |

The target was 1.2. It is met on a local disk. We have not timed S3, where DuckDB is sure to miss it, since it reads those files
through Java.

```sh
./mvnw verify -Dquick -Plong -pl harness/engines -am -Dit.test=HistoryScanMeasurement -Dfailsafe.failIfNoSpecifiedTests=false
```

## Do the tests bite?

They passed as soon as Spark started, so we doubted them. In one run we broke three things: a cut for each table, fields by name, and
no skipping of row groups. The test of one cut, both comparisons under churn and the test of skipping failed, as they should.

## What went wrong

Earlier research had found that our Jackson stops Spark from starting, so the jar renames its libraries. We thought that the tests'
Spark needed only its own Jackson back. Its master died at once: our parent POM had also taken away Log4j's core, and changed its
Netty. That module now has no parent.
