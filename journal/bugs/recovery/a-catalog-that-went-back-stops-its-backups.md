# A catalog that went back stops its backups

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/69.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A sole voter with a backup_dir comes back with an older disk. It then takes no backup for as long as the disk is old, and reports no failure. New commits are in no backup, and a restore from the directory takes a backup of the abandoned history. Later backups push out those that had the forgotten commits.

**The cause.** AutomaticBackups.backUpIfDue waits until the catalog's clock has passed that in the newest file's name, and BackupDirectory orders and deletes by that clock. Neither notices a backup of its own cluster that is ahead of the catalog, which proves that it went back.

**The fix.** A backup that is ahead of the confirmed catalog gets the ending `.forgotten`, and is kept. Backups go on. While such a file is there, `fedcat_backups_failing` is 1, and a restore must name its file.

**The test.** `WholeBackupsIT.aBackupThatIsAheadOfTheCatalogIsKeptAndReportedAndStopsNoOther`.

**The cost.** The directory is listed three times for each look.
