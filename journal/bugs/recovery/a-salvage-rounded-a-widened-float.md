# A salvage rounded a float that was widened after the backup

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N171.

Bug N171. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** A column was widened to double after a backup, and a later row moved into the row store. The salvage copied its value as a float, without a remark.

**Cause.** The salvage checked the types of a snapshot, but a row store keeps floats and doubles alike.

**Fix.** It reads a row store's floats as doubles first. If one has more digits, it changes nothing and says to widen the column.

**Test.** `ChangedStoresSalvageIT.anExportRoundsNoValueOfAFloatThatWasWidenedAfterTheBackup`.

**Cost.** It reads the lanes of a table with a float column once more. A log's numbers are text, so a restored table reads them by its own type, with or without a salvage.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
