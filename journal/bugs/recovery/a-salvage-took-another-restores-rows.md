# A salvage took another restore's rows for its own

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N59.

Bug N59a. Found by an independent test of the operator's tools.

**How it showed.** An older backup ran for a while, and then a newer one was restored and salvaged. The salvage gave up nothing, but the table lacked 10 rows and showed 10 others twice.

**Cause.** The lane's oldest revision counted as a successor of the backup's, though the first restore had given its positions to other rows.

**Fix.** A lane records from where each restored catalog writes it anew. A salvage gives up the positions that were reused since its backup.

**Test.** `RowStoreContract.aSalvageDoesNotTakeTheRowsOfAnOlderBackupsRestoreForItsOwn`.

**Cost.** Restored lanes have one more SQL table. What a restore of an earlier release wrote is not recorded.
