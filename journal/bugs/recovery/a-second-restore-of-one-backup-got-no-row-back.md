# A second restore of one backup got no row back

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N59.

Bug N59c. Found by an independent test of the operator's tools.

**How it showed.** A backup was restored, its rows moved or were salvaged, and the same backup was restored again. The salvage left 0 of 100 rows, although a snapshot had them all.

**Cause.** It ignored all that an earlier restore had written, since that might have been of an older backup.

**Fix.** `backup check` and `backup accept` leave the backup's version in each file store. A salvage also reads what the restores of the same or a later backup have written.

**Test.** `OldBackupIT.rowsComeBackAgainWhenTheSameBackupIsRestoredAfterASalvage`.

**Cost.** One more empty file for each restore. Restores of an earlier release left none, and are still ignored.
