# A second salvage doubled rows

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: B51.

Bug B51. Found by an independent test of the operator's tools.

**How it showed.** A salvage brought a lane's rows back into the files. The row store then went back to an older copy and was salvaged again, and those rows showed twice.
They did so too if the copy was put back after an interrupted salvage, or if it had rows from after the backup.

**Cause.** Only deleted rows in the lane said that those rows had left it, and the older copy lacked them.

**Fix.** The commit that brings rows back also hands off the positions that the lanes no longer have at their start, so the catalog knows.
And the salvage of a lane that knows no write since the restore gives up each row that the files have, or that the table's log still shows.

**Test.** `ChangedStoresSalvageIT.rowsThatCameBackShowOnceAfterTheirRowStoreHasGoneBackAndIsSalvagedAgain` and `rowsShowOnceIfTheirRowStoreIsPutBackBeforeItsLanesAreSalvaged` and `aCopyOfTheRowStoreFromAfterTheBackupDoublesNoRowThatCameBack`, and the finder's script.

**Cost.** Such a lane's salvage reads the origins of all the table's files, and fails if they are out of reach. Once rows have come back, a better copy of the row store no longer fills the
positions that were handed off. Restoring the backup again does.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
