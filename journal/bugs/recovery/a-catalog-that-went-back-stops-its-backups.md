# A catalog that went back stops its backups

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/69.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A sole voter with a backup_dir comes back with an older disk. It then takes no backup for as long as the disk is old, and reports no failure. New commits are in no backup, and a restore from the directory takes a backup of the abandoned history. Later backups push out those that had the forgotten commits.

**The cause.** AutomaticBackups.backUpIfDue waits until the catalog's clock has passed that in the newest file's name, and BackupDirectory orders and deletes by that clock. Neither notices a backup of its own cluster that is ahead of the catalog, which proves that it went back.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/69-a-catalog-that-went-back-stops-its-backups.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
