# A busy front listed deleted files

Date: 2027-01-09. Area: queries. Status: fixed. Ids: E15.

Found by an earlier check of the promises.

**How it showed.** For seconds after the cache was deleted, new snapshots of a busy table named its files.

**Cause.** Only the search in the background looked for them.

**Fix.** Each export first looks for a file of the last durable snapshot. Busy callers still share a reply for 250 ms, and [a snapshot that was loaded before](deleting-the-cache-failed-queries.md) still fails.

**Test.** `LaggingExportIT.theNextSnapshotAfterTheCachesDeletionIsWhole`.

**Cost.** One more request to the file store before each snapshot of a busy table. It was not timed.
