# A salvage left out what the restore of an older backup had moved

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N177.

Bug N177. Found by an independent test of the operator's tools.

**How it showed.** An older backup was restored, and moved its rows to the files. A newer one was then restored, in which the table was the same. Its salvage gave up every row.

**Cause.** It ignored all that a restore of an older backup wrote, which may have rows that were deleted between the two.

**Fix.** It takes those rows if the table did not change between the backups. Otherwise it names that snapshot before it asks for consent.

**What is left.** If the table did change, or has changed since the last restore, the rows stay in the kept files. The lane records which positions were corrected between the backups,
but a file's rows have only their origins, and the collector has freed what linked the two.

**Test.** `ChangedStoresSalvageIT.rowsComeBackThatTheRestoreOfAnOlderBackupMovedIfTheTableWasTheSameInBoth`, and the finder's script.

**Cost.** The salvage lists the store once more for each such restore.
