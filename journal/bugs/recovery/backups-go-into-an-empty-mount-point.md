# Backups go into an empty mount point

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/63.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** The volume of a voter's backup_dir is away. The voter creates the directory again on the empty mount point, writes backups there and records them, so the collector goes on. The machine is then lost. The newest backup on the volume fails its check with missing data. If the directory cannot be written, collection pauses and that backup passes.

**The cause.** BackupDirectory.draft creates a missing directory, and AutomaticBackups does not notice that the backup which it recorded has vanished. Stores have a marker against this, and backup_dir has none.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/63-backups-go-into-an-empty-mount-point.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
