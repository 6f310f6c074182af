# A catalog that went back stopped its backups

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/69.

Found by an independent test of backups and recovery.

**How it showed.** A sole voter came back with an older disk. It took no backup until its clock had caught up, reported nothing, and then deleted the backups that had the forgotten commits.

**Cause.** Backups were timed and deleted by the clock in their names.

**Fix.** A backup that is ahead of the confirmed catalog gets the ending `.forgotten`, and is kept. Backups go on. While such a file is there, `fedcat_backups_failing` is 1, and a restore must name its file.

**Test.** `WholeBackupsIT.aBackupThatIsAheadOfTheCatalogIsKeptAndReportedAndStopsNoOther`.

**Cost.** The directory is listed three times for each look.
