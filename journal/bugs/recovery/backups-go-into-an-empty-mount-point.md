# Backups go into an empty mount point

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/63.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** The volume of a voter's backup_dir is away. The voter creates the directory again on the empty mount point, writes backups there and records them, so the collector goes on. The machine is then lost. The newest backup on the volume fails its check with missing data. If the directory cannot be written, collection pauses and that backup passes.

**The cause.** BackupDirectory.draft creates a missing directory, and AutomaticBackups does not notice that the backup which it recorded has vanished. Stores have a marker against this, and backup_dir has none.

**The fix.** A voter notes on its own disk that it has seen its cluster's backups in the directory. If they are gone, it writes none and reports a failure, until they return, the note is deleted or the backup is released.

**The test.** `WholeBackupsIT.noBackupGoesIntoAnEmptyMountPoint`.

**The cost.** Whoever empties the directory must delete the note. A voter with an empty disk has none, and takes the directory as it finds it.
