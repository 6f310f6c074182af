# A salvage took a snapshot from before a loss

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N175.

Bug N175. Found by an independent test of the operator's tools.

**How it showed.** A file was lost and salvaged, and a backup was taken later. The salvage of that backup gave up its rows, whose files were whole, and brought back those that had been given up.

**Cause.** It read only the fullest snapshot, which was from before the loss. It also took two catalogs for one, if the second was backed up before its first write.

**Fix.** It looks first among the snapshots since the last salvage before the backup. It also reads the fullest of each later run of smaller snapshots, and those of each catalog apart.

**Test.** `ChangedStoresSalvageIT.rowsThatWereGivenUpBeforeTheBackupStayOutUntilTheyAreIngested` and `rowsComeBackThatMovedAfterALossThoughAnEarlierSnapshotIsFuller`, and the finder's two scripts.

**Cost.** It lists the store a few more times. A discard removes the mark of the earlier salvage, so rows that were given up can come back until the collector has freed their snapshot.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
