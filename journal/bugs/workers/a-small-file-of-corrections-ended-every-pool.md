# A small file of corrections ended every pool

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/49.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** An inbox file of 330 kB corrects 8,000 rows that have a text of 100 kB; the pool dies of OutOfMemoryError, and so does the next.

**Cause.** `KeyedRows.of` gathers all whole rows through `KeyScan.rowsOf` before `RowChanges.Builder` counts any; deletes gather them too. This was read from the code.

**Fix.** They are passed on one at a time. Deletes keep none, and updates beyond the limit are refused.

**Test.** The end of `ChangeStreamsLongIT.anUpdateOfManyLongRowsFitsASmallHeap`.

**Cost.** The corrected rows are read on one thread.
