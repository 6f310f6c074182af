# A salvage revived the lost catalog's rows

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N178.

Bug N178. Found by an independent test of the operator's tools.

**How it showed.** After a restore, the row store went back to a copy from before the restored catalog's first write. Its salvage showed rows twice that had moved from the log after the backup, and gave up nothing.
It also showed the lost catalog's corrections, and the rows that it had written straight to the lane.

**Cause.** It goes on from the newest revision below the table's, and that was the lost catalog's last. Once the restored table had been written, neither it nor such a copy knew the backup's revision.

**Fix.** That of [B51](a-second-salvage-doubled-rows.md) gives up the rows that the table has elsewhere. And a restore now keeps the end and the revision that each row-store lane had in the backup.
A copy whose newest revision lies between that one and the restore is salvaged as the backup's lane would be. What came later is set aside.

**Test.** `RestoredLanesIT.aCopyThatWentOnWithALostCatalogGoesBackToTheBackup` and `aCopyFromWhichTheLostCatalogCollectedTheBackupsRevisionShowsNoneOfItsLaterRows`,
`ChangedStoresSalvageIT.aCopyOfTheRowStoreFromAfterTheBackupDoublesNoRowThatCameBack`, and the finder's script.

**Cost.** As for B51. Each restore adds two numbers for each row-store lane to snapshots, backups and `row-counts`. A restore by an earlier release has left none.
If the lost catalog had collected the backup's revision from the copy, its corrections up to the oldest revision that is left still show, as in any salvage of such a backup.
