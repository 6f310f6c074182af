# The export misjudged a load that was repeated after the restore

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/47, recovery/48.

**Found by** an independent test of the fixes to recovery.

**How it showed.** Without a key, it called all its rows missing, so the ingest doubled them. A row that had been deleted was back, and in no directory. The first fix of the export had caused both.

**Cause.** It compared such rows only by origin.

**Fix.** Rows without a key are compared by all their values. A shown row that equals a dead kept one is listed under `other`.

**Test.** `RestoredEditsIT.rowsWithoutAKeyThatWereLoadedAgainAreNotMissing` and `aDeletedRowThatWasLoadedAgainIsListed`.

**Cost.** Such an export reads all columns of the table.
