# Partitions are only bounds

Date: 2027-01-08. Area: workers. Status: in use.

## The problem

After a backfill in random order, one day's 2,787 rows lay in a file of 876,447. In a stream, one late row widens its whole file's bounds.

## What a layout is

| Option | Verdict |
|---|---|
| An Iceberg partition spec | Movers' and cached files mix partitions, so every snapshot would need two specs, and a late row a file of its own. |
| A note that workers read | No change of format, but any writer could set it, and no definition or cut would show it. |
| A field of the schema, which only says how to write | Chosen. Every engine already skips files by their bounds. It needs format level 13, since it is in the cut's bytes. |

So there is no `bucket()`, and no layout by floats, booleans or UUIDs, which have no bounds. Manifests bound only 100 fields and 16 characters, which would have made some layouts useless. An arranged file lists its layout's columns in any case, with 64.

Movers do not sort, so a hand-off costs what it did. A table without a layout runs none of this code.

## Compaction

A file's name has a checksum of the layout that it was written under. Its bounds say whether it lies in one partition.

1. Files without that name are sorted together and split. Without `sort_by`, one that already lies in a partition is left as it is.
2. A partition with under 1,000 rows, or a 1,024th of the job's, shares a file with its small neighbours, never with a large one. So late rows widen no large file, and `partition_by: [id]` on 5 million rows gave 24 files.
3. The shared files of one job are a remainder. Remainders are sorted together by the rule for small files, until their partitions are large enough to leave them.
4. One partition's files merge by that rule too. Without `sort_by` their row groups are only copied.

A file that loses its dead rows loses its name too, and is sorted once more. That is a waste, but keeps one way to drop rows.

## Sorting

| Option | Verdict |
|---|---|
| DuckDB's `ORDER BY` | Nested and binary values would cross as text twice, and the simulation cannot play its threads. |
| `java-merge-sort`, as exports use | An object and a comparison for each row, and one thread for the merge. |
| A writer for each open partition | Memory grows with the partitions, and nothing is sorted. |
| Sorted runs in blocks of 128 KiB, and then ranges of keys gathered from all runs | Chosen. Both halves run on any number of threads, and each holds 32 MiB of rows. |

Only the last was built. Both halves use one radix sort of 64-bit words. Gathering the rows takes a third of the threads' time, nearly all of it waiting for memory, and sorting a ninth.

On two busy cores, 5 million rows of ten columns went by day and port into 365 files, with 1.6 to 2.3 µs a row in the loading threads. That also passed in a heap of 160 MiB, with 280 MiB resident.
A folder took 2.3 µs a row for the same, and left 369 files. **A folder with a layout has not been run under Tidewater's load.** It merges a sorted partition on one thread, so by reasoning it falls behind
near 200,000 rows a second, until its splits are large enough to need no merge.

Sorting scatters origins. `verify` and the collector kept a tree entry for each run of them, so `OriginTally` now gathers a file's in bitmaps first.
