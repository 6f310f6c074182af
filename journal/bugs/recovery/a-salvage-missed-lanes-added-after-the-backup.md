# A salvage missed the lanes that a row store was given after the backup

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N58.

Bug N58c. Found by an independent test of the operator's tools.

**How it showed.** The salvage brought back 30 of a backup's 100 rows, although the row store had them all.

**Cause.** It read only the lanes that the backup knew.

**Fix.** It reads every lane that the store has.

**Test.** `OldBackupIT.rowsComeBackFromLanesThatTheRowStoreWasGivenAfterTheBackup`.

**Cost.** None.
