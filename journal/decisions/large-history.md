# Forty terabytes of history

Date: 2027-01-04. Area: queries. Status: decided.

## The problem

Every cut carries the file store's bounds, and a fold has 30 seconds before the next hand-offs arrive. Neither may grow with
the history.

## The design

A cut has a snapshot pointer and the manifests added since. It never has a list of files.

A fold appends the hand-offs' files to the Iceberg table as one new manifest. Iceberg merges small manifests, up to 8 MB each,
whenever it has 100. We did not add the movers' manifests to the snapshot as they are, which would save rewriting them: 256 every
30 seconds make 737,000 a day for a query to open.

Each metadata file holds one snapshot. The catalog knows which older ones are retained, so Iceberg need not.

A compaction takes the smallest files, and leaves out one that is over twice all the others together. So a row's file grows by half
or more each time that it is rewritten.

## Measured

```
./mvnw -q -Dquick test -pl stores/iceberg -am -Dtest=LargeHistoryMeasurement -Dsurefire.failIfNoSpecifiedTests=false
```

It takes about three minutes. The metadata is real, with counts and bounds for 12 columns, and says that each file has 200 MB. The
files themselves are empty. It builds the history, then folds 256 manifests 110 times, which adds 28,160 files. Compaction and
collection come after that, with the last 20 versions retained.

One run, on a 32-core machine whose load average was about 70:

| | 1,000 files (0.2 TB) | 200,000 files (40 TB) |
|---|---|---|
| The table in a cut, as JSON | 1,595 bytes | 1,595 bytes |
| The same in binary | 411 bytes | 411 bytes |
| Fold 256 manifests, median | 199 ms | 202 ms |
| The slowest fold | 1,071 ms | 1,070 ms |
| List every file with its ranges | 171 ms | 2,072 ms |
| Compact two small files | 446 ms | 1,364 ms |
| Collect, deleting about 90 folds' manifests | 5,156 ms | 9,482 ms |
| Collect again, with nothing to delete | 1,974 ms | 3,663 ms |

The cut is the same size (the random snapshot id can move it by a byte or two), and the slowest fold takes 4% of
its 30 seconds. That table has only its file store, with everything folded.
Each manifest that waits for a fold adds its path, about 60 characters.

[stores.md](#a-later-run) has the newest run. One just before it, at 62e6a90 and a load of about 6, gave 315 and 316 bytes in binary,
and slowest folds of 592 and 245 ms.

## What does grow

Listing, choosing files to compact and collecting all read every manifest. For the folder and the collector that is a few seconds
a pass. For a query it is 2 s before the first file can be ruled out, because our files are not partitioned, and so no manifest
can be skipped. Manifests never change, so a long-lived engine could cache them. [Ours now do](planning-from-memory.md). Reading eight at once has since
brought the 2,072 ms down to 1,198 ms, in one run on a busy machine.

## A later run

A cut does not grow with the history. Listing and collecting do. This is one run at 7ca8048, on 8 cores of a busy machine, with real metadata and empty files.

| | 1,000 files (0.2 TB) | 200,000 files (40 TB) |
|---|--:|--:|
| A cut's bytes: JSON, binary | 1,592, 314 | 1,595, 317 |
| Folding 256 manifests: median, slowest of 110 | 154, 599 ms | 126, 309 ms |
| Listing every file | 108 ms | 343 ms |
| Collecting after those folds, and again | 4.3, 0.9 s | 7.4, 2.9 s |

```sh
./mvnw -Dquick test -pl stores/iceberg -am -Dtest=LargeHistoryMeasurement -Dsurefire.failIfNoSpecifiedTests=false
```
