# A salvage emptied a column whose values the log still had

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N58.

Bug N58a. Found by an independent test of the operator's tools.

**How it showed.** A column was dropped after a backup, and the records then moved. The restored table read all the values from the log, and after the salvage they were null.

**Cause.** The salvage prefers a moved row to its record, since it may have been corrected.

**Fix.** It fills each null of such a row from the record, if the log still has it, and says so.

**Test.** `OldBackupIT.aColumnThatWasDroppedAfterTheBackupGetsItsValuesFromTheLog`.

**Cost.** A correction to null that came after the backup may be undone, also while the rest of that correction stays. The salvage reads the log for rows that have a null; not measured.
