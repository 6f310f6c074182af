# Deleted rows were freed before the search for them

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N132.

Bug N132, a gap in the fix of [A35](the-collector-freed-rows-that-a-mover-had-not-copied.md). Found by reading that fix, and then shown by a test.

**How it showed.** A log failed for a moment during a collection. The next collection took the record of a deleted row for one that a mover had not copied, and kept the log until a discard.
An operator who followed the advice would have ingested a deleted row again.

**Cause.** The collector went on to the row stores although the log's search had failed, and freed the only trace that the row had arrived.

**Fix.** It frees no row store of a table, present or detached, until all that has left the table's logs has been looked for.

**Test.** `BrokenStoresIT.aRowStoreKeepsItsDeletedRowsUntilTheLogsRecordsHaveBeenLookedFor`.

**Cost.** While that search fails, the row stores grow too. A detached log that does not answer holds nothing up, since it may be dead, so its deleted rows can still cost a needless discard.
