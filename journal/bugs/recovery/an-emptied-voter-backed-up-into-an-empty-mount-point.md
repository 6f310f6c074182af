# An emptied voter backed up into an empty mount point

Date: 2027-01-09. Area: recovery. Status: fixed.

Found by reading the fix of leads/63, and then shown by a test.

**How it showed.** A voter came back with an empty disk while the volume of `backup_dir` was away. It wrote backups into the mount point and recorded them, so collectors could free what those on the volume need.

**Cause.** The note that a voter has used a directory was on the lost disk.

**Fix.** A voter that starts with an empty disk and finds no backup writes `CLUSTER.unconfirmed` into the directory. Voters go on writing backups there, but record none until an operator deletes that file.
If collection pauses meanwhile, they report a failure. A refusal would have left every new voter with a directory of its own without backups.

**Test.** `WholeBackupsIT.theBackupsOfAnEmptiedVoterInAnEmptyDirectoryCountOnlyOnceItIsConfirmed`.

**Cost.** Once every voter has been replaced together with its own directory, collection waits for an operator.
