# A salvage doubled the rows of a renamed log that had lost a column

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N55.

Bug N55, a gap in the fix of N36. Found by an independent review, and then shown by a test.

**How it showed.** In a table without a key, a log was attached under another name and a column was dropped, both after the backup. The salvage of that backup showed the last records twice.

**Cause.** A row counted as a log's record only if all its values were the record's, and rows that moved after the drop had a null.

**Fix.** A null in the row contradicts nothing, if some other value is the same.

**What is left.** If a column of such a table was remapped instead, its rows have other values. [A later fix](a-salvage-doubled-rows-after-a-remap.md) deals with that.

**Test.** `OldBackupIT.recordsWithoutAKeyThatMovedUnderAnotherNameAndLostAColumnShowOnce`.

**Cost.** None.
