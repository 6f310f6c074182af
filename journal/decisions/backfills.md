# A load is staged locally, and committed as edits

Date: 2027-01-08. Area: workers. Status: in use.

## The problem

A new user's million rows of CSV took 21 s through Kafka, and a log has no room for years of history. `INSERT` writes straight to files, but holds its rows in the heap and stops at a million.
The aim was half the speed of DuckDB's own `COPY` of the same input to Parquet. That takes 0.6 µs of processor time for a row of ten columns from Parquet, 1.5 from CSV, and 1.6 from Parquet with a sort. We take those as the roofline.

## How rows enter

An edit's rows have the origins from `written` on, and its files must carry the live edit claim's token. Corrections and statements wait for that claim.

| Option | Verdict |
|---|---|
| Hold the edit claim for the whole load | Corrections would fail after a minute. |
| A claim and a lane of origins for each load | Atomic at any size, and nothing is written twice. But it is a new commit rule, and `changes`, `verify` and exports would all have to learn it. Not built. |
| Encode the user's columns into local files, and under the claim only copy their chunks and add the origins | Chosen. It needs no new rule, so all that knows edits knows loads. The copy is a fifth of the threads' time from Parquet, and a tenth from CSV. |

Origins are given after sorting, so a sorted load's files each have one run of them. A bad value is met before anything of its commit is in the store.

## Exactly once

`ingest` removes its note when it ends, so a run that dies between that and its exit is doubled by a repeat. A load's note stays, and lists the digests of the last 20,000 files, or of their sections of 512 MiB.
It changes in the commit that adds the rows, and goes back with them in a restore. A directory that grows can thus be loaded again and again.

The digest was first SHA-256 of all bytes. It was 9% of the samples of a Parquet load, since the JVM has it at speed only after its second compiler. It is now SHA-256 of the CRC-32, CRC-32C and length of each 4 MiB.
Whoever makes the files could make two collide, and could as well leave one out.

## Reading

| Option | Verdict |
|---|---|
| DuckDB converts, and writes the files | It rounds and casts without a word, and its files lack our checksums and encodings. |
| DuckDB decodes, as for `ingest` | The driver's chunks have no nested or binary values, so each value is an object. It stays for Brotli, and for shapes that differ from their column's. |
| `parquet-column` | Another 4 MB beside the copies that Spark and Trino bring. Not built. |
| Our own files' decoder learns the other encodings and codecs | Chosen: about 150 lines. `test_loaded.py` compares it with pyarrow and Polars. |

A value is set without an object only if it plainly fits. Every other goes through the code that `ingest` uses, which also words every error. CSV is Jackson's, as for `ingest`, in pieces that end outside quotes.

Our first version never called its conversions: it copied the stored bits, and loaded `infinity` as a timestamp. Every test of good values passed. The test of refusals found it.

We tried 72 forms in which people save one CSV file. Three read differently without an error, all as in `ingest` and PostgreSQL: `""` is an empty string, a space after a comma is part of a string, and a line of only commas is a row of nulls unless the table has a key.

## Speed

`harness/load-speed/run 10000000 ...` on 8 quiet cores, one run each: the whole command in seconds, and its processor time. DuckDB's time is its statement alone.

| | Parquet | Parquet, sorted | CSV |
|---|---|---|---|
| DuckDB | 0.8 | 2.0 | 2.0 |
| The first version, row by row, and without the conversions | 6.1 (27) | 9.9 (51) | 7.7 (39) |
| Conversions, checksums, column by column, short gathering loops | 6.3 (28) | 10.8 (52) | 7.1 (35) |
| And the parallel collector | 5.1 (23) | 9.1 (49) | 6.2 (28) |
| And recorded classes, threads that take parts, and a smaller spool | 4.6 (23) | 6.9 (41) | 6.1 (35) |
| That with huge pages | 4.7 (26) | 8.0 (48) | 6.1 (30) |
| That with `Tier3DelayOn=1` | 4.6 (23) | 8.1 (48) | 5.5 (31) |
| That with 8 compiler threads and less inlining | 3.8 (18) | 7.3 (40) | 6.7 (23) |
| That with only the first compiler | 3.3 (13) | 6.4 (32) | 5.8 (29) |

**We guessed that decoding was the gap, and at this size it is not.** On two cores the loading threads take 0.6, 1.6 and 1.3 µs a row, as DuckDB does. The rest is the JVM: its start, 4 to 7 s of compiling, and eight threads
that meanwhile count in the same profiles. That is why the first compiler alone wins here. The changes in one row were measured only together.

With `COPIES=8` and 5 million rows, so 40 million in all, three runs in turn from Parquet took 8.4, 7.5 and 8.1 s against DuckDB's 5.1, 4.9 and 5.3. That is 61 to 65% of its speed.
But DuckDB took half as long again for each row as in the table above, on a busier machine; at that table's pace it would be 40%. At 10 million rows the aim is missed, with 18, 29 and 35%.

Shapes that we did not tune to, in single runs of 2 million rows on two busy cores: nested Parquet took 8.6 s against 2.2, text beyond ASCII 9.5 against 2.7, and that as CSV with line breaks 18.1 against 4.1. 5,000 CSV files of 100 rows took 6.2 s.

The same 40 million rows took 10.3, 11.5 and 10.9 s from CSV, against DuckDB's 7.9, 8.1 and 9.1. Sorted from Parquet they took 25.7, 27.1 and 24.5 s, against 17.5, 17.1 and 18.3.
Both sorts were far slower than their processor time explains, so other work probably shared the cores or the disk.
