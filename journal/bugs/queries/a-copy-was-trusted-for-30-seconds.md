# A local copy was trusted for 30 seconds

Date: 2027-01-08. Area: queries. Status: fixed.

Found by comparing the guards with those of 3e28f9b0.

**How it showed.** A local copy that changed without a new time of writing, as through a mapping or on a failing disk, was read unchecked for up to 30 s. DuckDB verifies the Zstandard frames of fedcat's pages, but not their headers, and nothing of an attached file.

**Fix.** Each query checks its copies again, as in 3e28f9b0. A better stamp, such as the inode's time of change, would not do: a disk's fault sets none.

**Test.** `CacheIT.aLocalCopyThatChangesWithoutATraceChangesNoAnswer`. [Seals](../../decisions/cheap-checks-of-copies.md) then made the check cheap.

## Hand-offs from the cache

The same comparison asked whether a writer of the cache can now change stored rows, since movers copy cached files.

- **Not by accident.** A file's name has the checksum of its tail, which has those of its parts. A merge uses only bytes that it has checked in the heap, so there is no time between check and use
  (`DraftTest.damageBetweenAnyTwoReadsOfAMergeNeverReachesItsFile`). Indexes and heads have checksums too.
- **Not as a stale publisher.** A head's name is a digest of the log's identity and of the ends and marks that the catalog saved under a live token. A refused publish's segment is never listed, and a mover takes only files of the cut's columns and mapping (`SegmentsIT`).
- **On purpose, yes, as in 3e28f9b0.** The cache lies beside `data` and is written with the same credential: that release's guide gives a front "the same `FEDCAT_STORES_FILE` as a worker". Whoever has it can delete a data file, or replace it with one of the same CRC-32C, which has no key.
  No design of the cache prevents that.

One case is new: an operator whose own bucket policy lets some process write only under `cache/`. Such a process could already forge every answer about a log's rows, and its forgery can now outlast the hand-off.
A cryptographic digest of each segment in the catalog, carried through merges, would close that. It was not built, since fedcat does not defend against writers of its stores (docs/security.md). docs/cache.md states the limit.
