# A salvage nulled a column when two lost catalogs had each dropped one

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N120.

Bug N120, a gap in the fix of N116. Found by an independent test of that fix.

**How it showed.** The original catalog dropped `a`, and an earlier restore of the same backup dropped `b`. Each had moved the same rows to files. The next salvage left `a` null,
although one snapshot had all its values. If the row store still had later rows and had freed a dropped column, the salvage failed instead, and advised to drop that column again.

**Cause.** A row was taken whole from one snapshot. A row store's later rows were read with all of the backup's columns.

**Fix.** The columns that a snapshot lacks are filled from the other snapshots, by each row's origin. A row store's later rows are read without the columns that it has freed,
with the same remark as for files.

**Test.** `OldBackupIT.theValuesOfTwoLostCatalogsThatEachDroppedAColumnAreAllExported`.

**Cost.** Only in such a salvage: the other snapshots' columns are read at least once more, and a sixteenth of the heap holds a batch of rows. Not measured.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
