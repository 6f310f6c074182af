# The differential test

Date: 2027-01-05. Area: testing. Status: decided.

> **Question.** How do we find wrong answers that depend on the store, the engine or the machine, before a user does?
> **Choice.** Generate rows and queries from a seed, and compare every engine with a model in plain Java after each step of a table's life.
> **Deciding fact.** `fedcat ingest` turned `-0.0` into `0.0`, and all three engines agreed on it, before and after every hand-off. Only the model disagreed.
> **Status.** Built, as `DifferentialLongIT`. It found no wrong answer in the Spark and Trino plugins.

## The problem

An independent review found values that changed with PostgreSQL's settings, the time zone and the locale, and rows that an Iceberg
table's owner deleted by routine maintenance. Our tests ran in UTC, on one broker, with default settings and a few fixed queries. The
review did not try Spark, Trino, S3 or Avro.

## What decides that an answer is right

| Option | Verdict |
|---|---|
| Compare before a hand-off with after it | Only reasoned about. It misses a value that is wrong from the start, and says nothing across a correction or a change of the schema. |
| Compare the engines with each other | `AgreementLongIT` does this. The engines share the code that reads logs and row stores, so they share its bugs. They also differ by design on NaN. |
| Load the rows into a plain DuckDB | Only reasoned about. `fedcat sql` is DuckDB too, and loading needs conversions like those under test. |
| A model in Java, in which each query computes its own answer | Chosen. It limits the queries to five shapes, but it shares no conversion and no comparison with fedcat. |

Each query is still asked on both sides of a step, unless the step changes the columns.

## Choices that make it find things

- **Narrow batches.** If every file held every extreme, no filter would ever skip a file. So each batch draws most columns from a few
  neighbouring values, and most constants come from the rows. They then lie on a file's least or greatest value.
- **The real command.** Every worker and every DuckDB query is a process of `bin/fedcat`. A time zone or a locale belongs to a process, and
  the launcher is part of how arguments are decoded. One process runs six queries, so a warm engine was not needed.
- **Another Parquet writer.** fedcat writes its files with DuckDB. The attached table is written by Iceberg's own writer, with row groups
  of ten rows, Bloom filters, both versions of pages, a nested field and other field ids.
- **Steps set the pace of the broker failures**, not a timer. So a broker is down during some steps on a machine of any speed.

The owner's maintenance uses Iceberg's Java API, and not Spark's procedures. Its removal of orphan files is our own, and is harsher than
Spark's: it has no grace period and spares no directory.

## What it found

The first runs were made before the review's findings had been fixed. They failed on three of them, each within two steps: a non-ASCII
constant without a locale, the lost sign of `-0.0`, and an attached table whose owner deletes old metadata files.

It found one bug that the review had not. With three brokers, a table's first publisher created the topic for its holds, and then asked
a broker that did not know that topic yet. The tests of changed topics met the same bug at the same time, and it is listed with theirs.

It also found that Trino 483 compares floats in an `IN` list by their bits. `-0.0 IN (0.0, 1.0)` is false and `NaN IN (NaN, 1.0)` is true,
while `=` says the opposite. We reproduced both on rows made by `unnest`, with no table of ours, so the answer does not depend on where a
row is. The generator now leaves zero and NaN out of such lists.

## Wrong guesses

- We expected bugs in the plugins' push-down, with NaN, `-0.0`, widened columns and cut string statistics. We found none. The plugins
  never skip by floating-point statistics, and they leave every row for the engine to test.
- We expected Spark to be the slowest part, and made its test job run queries concurrently. The slowest part was `fedcat sql` on S3, where
  each scan fetches its files again: 21 queries took 30 s of CPU. So the queries of a step are now spread over several processes.
- When the command failed, the test at first ran each of its queries alone to find the culprit. That took minutes, so it now bisects.
- We gave the wait for the collector's horizon a limit of five minutes. The horizon is the whole catalog's, so on a busy machine the
  fastest table ran out of time behind the slowest table's pin. A table now first waits for the other tables to release their pins.
