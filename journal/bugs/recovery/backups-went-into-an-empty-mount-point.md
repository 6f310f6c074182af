# Backups went into an empty mount point

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/63.

Found by an independent test of backups and recovery.

**How it showed.** The volume of `backup_dir` was away. The voter made the directory again on its own disk and recorded those backups, so collectors freed what the newest backup on the volume needed.

**Cause.** Nothing told an empty mount point from a new directory.

**Fix.** A voter notes on its own disk that it has seen its cluster's backups in the directory. If they are gone, it writes none and reports a failure, until they return, the note is deleted or the backup is released.

**Test.** `WholeBackupsIT.noBackupGoesIntoAnEmptyMountPoint`.

**Cost.** Whoever empties the directory must delete the note. A voter with an empty disk has none, and takes the directory as it finds it.
