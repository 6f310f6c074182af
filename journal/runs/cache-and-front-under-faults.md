# The cache and the front under faults

Date: 2027-01-05. Area: queries. Status: past.

> **Question.** Do the cache and the Iceberg REST front keep the promises of a cut when their processes and files fail, and with other people's clients?
> **Choice.** A torture scenario of their own, with Iceberg's Java client, and a fourth table in the differential test. The existing scenarios keep their load.
> **Deciding number.** Stock Spark found 0 of 3 rows by their UUID, without an error. No existing test had a UUID in a table that the front served.
> **Status.** Built. An independent review found four bugs, which are fixed.

## What was missing

`torture` already scanned through the cache and the fronts. But renderers and fronts lived in the movers' processes, so they never failed while rows moved on.
Nothing harmed a cached file, no scan had a filter or named a version, and a snapshot's column names and its order against other snapshots were not checked.
The differential test had no renderer.

Adding faults to the usual deck would change what every seed deals, and a cache on the differential test's three tables would hide their stores from the engines.
So `--scenario cache` and the fourth table come on top.

## What a scan may do when a file is harmed

| Option | Verdict |
|---|---|
| Excuse every failure during such a fault | It would hide a file that was collected too early, and a reader that does not fall back on the store. |
| **Excuse a failure only if it names a file that the run harmed, within the time that the guides allow** | Chosen. A wrong row is never excused. |

Scans run in three slices, under filters whose edges lie where few files have rows, and are judged as one scan. So a file that is skipped by wrong bounds shows as missing rows.

## The bugs

- **Spark missed rows by UUID.** Parquet orders UUIDs as unsigned bytes, and Iceberg's Java reader compares a row group's bounds as signed numbers (apache/iceberg#14216).
  A file with UUIDs from both halves of the range then seems to have none. We could only have documented that, since it is Iceberg's bug. But a lookup by key
  that silently finds nothing is too costly, so fedcat now removes those bounds from each footer that it writes. It never skipped files by them itself. Attached files keep theirs.
- **Trino failed every filter on a float column that had been widened to double**, with "Corrupted statistics" for the older files. The differential test found it in its first run. The bounds of floats are now removed too.
- **A front listed a damaged file for as long as the table stood still.** Only renderers checked files, and a front kept its own list and published it again. Other engines read files unchecked.
  Now a front checks files too, and every writer remembers a damaged file for as long as it exists. We also considered deleting the file, but a failed read of S3 looks like damage, and only the collector deletes.
- **A copy could give damage a good checksum.** A writer checked a file, read new rows from the stores, and only then copied the file. It now checks directly before the copy and again after it.

The guide also stumbled. It named a table that one of its two starting points does not make, and the other one attaches a table that the front may refuse.

## Wrong guesses

- Trino lost the rows of a join on `-0.0`, and we blamed DuckDB's footers, whose least value can be `0.0`. It is a race in Trino's dynamic row filter: ten runs lost rows 5 times through the front, 4 times in a table
  that Trino wrote itself, and never without that filter. The differential test turns the filter off for Trino's own connector.
- We expected Spark to give wrong extremes from the manifests for NaN, `-0.0` and long strings, and its maintenance procedures to delete something. All answers were right, and all procedures were refused.
