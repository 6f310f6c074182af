# A purge passes a lost table's kept files

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/95.

**Found by** an independent test of the operator's tools.

**How it showed.** In a table that was created after the backup and again after the restore, `purge --wait` exits with 0 and says that a row is erased, while the file store keeps it and the export offers it as missing.

**Cause.** `Leftovers.noteKept` asks only the stores of the present table's id, not the lost namesakes that `KeptData` finds.

**Fix.** The purge is stuck while a lost table of its name has rows beside one of its stores.

**Test.** `PurgeIT.itIsStuckWhileTheRowsOfALostTableOfItsNameAreKept`.

**Cost.** In a restored catalog, each round reads the name plates.
