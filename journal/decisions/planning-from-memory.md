# Planning a query from memory

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How can a query over 200,000 files have its filtered list of splits within 20 ms at p99, while the table changes?
>
> **Choice.** Each process keeps the manifests that it has decoded, with the ranges of the columns that queries filter on, and the ranges of each block of 128 files.
>
> **Deciding number.** The p99 was 49 ms with every decoded file tested, and 10 ms with blocks, on the same VM.
>
> **Status.** In use by `fedcat sql`, Spark and Trino. The target is reached, except for a process's first filter on a column.

## The problem

A cut takes 2 ms, but every query then read every manifest, which an independent review timed at 600 ms. Our files are not partitioned, so no manifest can be skipped unread.

## What was built

Manifests never change and their names are never reused, so a cache of them needs no invalidation. A hand-off or a fold costs the next query one small read.

`fedcat bench-queries planning` takes a cut and lists its splits 100 times a second, and compares every list with the expected one. The filters select an old day, a key and the live events, in turn.
Meanwhile 20,000 events a second arrive, each of 256 lanes is handed off by itself, and a folder, a renderer and a collector run. All of it shares one VM of 8 cores, and the workers have a low priority.

| Design | Commit | Median, ms | p99, ms |
|---|---|--:|--:|
| Read every manifest, 40 queries at one a second, before any hand-off (`--uncached`) | 5f8c9f3 | 245 | 310 |
| Test every decoded file | b43cc7c | 11.3 | 49.2 |
| **Test blocks first**, on the same VM | 5f8c9f3 | 2.7 | 10.3 |
| The same on two other VMs | 5f8c9f3 | 2.7 and 3.4 | 9.5 and 14.5 |
| The same for 13 minutes, past the retention | 5f8c9f3 | 3.4 | 11.5 |

We guessed that 200,000 tests without any allocation would take 3 to 5 ms. They took about twice that. Once blocks had removed them, two thirds of the remaining time went into choosing
the cached files of the log, so 5f8c9f3 also makes those set operations cheaper, and lists the cache's indexes without asking for their lengths.

## Smaller choices

- **Ranges are decoded only for columns that a query has filtered on.** All columns would take about 20 MB each for 200,000 files. The price is that the first filter on another column reads every manifest again.
- **The cache has an eighth of the heap,** for all tables together. A table that does not fit is read from the store as before.
- **`fedcat verify` and torture's plain scans do not use it,** since they must notice a manifest that was lost. `FileStore.list` reads the store, and `FileStore.plan` may use the cache.
- **Merged manifests aim at 1 MB and not 8 MB.** A compaction replaces a manifest, and every engine's next query waits for it to be decoded. This was reasoned about, and not measured.

## What was not tried

Blocks help only if neighbouring files have similar ranges, as they do for times and rising keys. A filter that rules out files but no blocks should cost what the first design did. A filter that selects
most of the files must still make a split for each. On S3, each new manifest costs the query that first meets it some round trips.
