# A salvage preferred a record to its corrected row in a second file store

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N56.

Bug N56, a gap in the fix of N35. Found by an independent review, and then shown by a test.

**How it showed.** After a backup, a row was corrected and moved to the table's second file store. The salvage of that backup brought back the log's record, with the old value.

**Cause.** The lanes' rows went to the first file store, before the second one's snapshot had been read.

**Fix.** They go to the last.

**Test.** `OldBackupIT.aCorrectionThatIsOnlyInTheSecondFileStoreIsExported`.

**Cost.** None.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
