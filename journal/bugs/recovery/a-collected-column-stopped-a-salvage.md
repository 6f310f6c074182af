# A collected column stopped a salvage

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N172.

Bug N172. Found by an independent test of the operator's tools.

**How it showed.** A column was dropped by mistake, and the collector freed it in the row store. The salvage of the backup failed, and advised dropping the column again, with its values in the files.

**Cause.** A lane never reads a lost value as null, and the salvage read the backup's rows from it with every column.

**Fix.** The salvage moves such a lane's rows to the files, with [what the log has](a-salvage-left-nulls-that-the-log-could-fill.md) of that column, and says so.
The lane's own salvage then sets their versions aside before it forgets the field, so an older cut still fails.

**Test.** `ChangedStoresSalvageIT.aColumnThatWasCollectedFromTheBackupsRowsMustBeDroppedAgain`, and the finder's script.

**Cost.** Those rows can no longer be corrected. A table with no file store must still get its row store back, or drop the column.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
