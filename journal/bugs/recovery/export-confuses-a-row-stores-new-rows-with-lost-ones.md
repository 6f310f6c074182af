# An export confuses a row store's new rows with lost ones

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/61.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** After a backup, rows are ingested into a row store, and a statement deletes one. After the restore, other rows are ingested, and one of those is deleted. The export lists a new, live row under 'deleted', which the guide says to delete, and the lost live row is not in 'missing'.

**The cause.** A restored table gives a row store's positions out again, and Comparison.judge applies the dead files of both histories by origin alone. This is recovery/10 and 11 for a row store, so raising Edits.written does not mend it.

**Fix.** The fix of recovery/10 and 11 mended it, in 239479f3: the takeover notes where each row store's lanes ended, and `Histories` applies a death across a restore only below that.

**Test.** `RestoredEditsIT.aRowStoresNewRowsAreNotTakenForTheLostOnesAtTheirPositions`. It fails if `Histories` takes a row store's origin for the same row in every history.

**Cost.** None.
