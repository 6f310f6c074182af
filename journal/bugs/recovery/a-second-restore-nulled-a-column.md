# A second restore nulled a column that the first had saved

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N116.

Bug N116, a gap between the fixes of N58a and N59c. Found by an independent test of the fixes to salvage.

**How it showed.** A column was dropped after a backup, and that backup was restored twice. The second salvage left the column null, although the first restore's snapshot had its values.

**Cause.** The salvage read the oldest catalog's snapshot first.

**Fix.** It reads first the snapshot that lacks the fewest columns.

**Test.** `OldBackupIT.aColumnThatWasDroppedAfterTheBackupGetsItsValuesFromAnEarlierRestore`.

**Cost.** None.
