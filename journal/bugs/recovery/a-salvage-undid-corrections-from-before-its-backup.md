# A salvage undid corrections from before its backup

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: B50.

Bug B50. Found by an independent test of restores.

**How it showed.** A row was deleted and another corrected between two backups. The older backup was restored and written to. The salvage of the newer one
then showed the deleted row and the old value, and said that it had given up nothing.

**Cause.** A lane recorded which positions a restored catalog wrote anew, but not which corrections it undid below those.

**Fix.** Whatever lets a lane go on from a backup, be it a write, a salvage or a discard, first records each position at which it is about to erase a version,
with the first such revision. The salvage of a backup that had that revision gives the position up and counts it. So a deleted row stays deleted, and a corrected one
is brought back from the lost catalog's files if it had moved there. Otherwise it is missing, which `verify` reports, and its versions are among what is kept.

We did not copy it back from the kept versions. A discard may have dropped them, and the first restore forgets the fields of columns that its backup lacked.

**Test.** `RowStoreContract.aSalvageDoesNotShowWhatAnOlderBackupsRestoreHasUncorrected`, and the two tests after it.

**Cost.** Restored lanes have one more SQL table, `undone`, with three numbers for each row whose correction was undone. It stays as long as the lane.
The first write after a restore scans the lane once more; not measured. What a restore of an earlier release undid is not recorded.
