# A salvage left rows to a log that had gone back and grown again

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N190.

Bug N190. Suspected from the fix of [N165](a-salvage-left-rows-to-a-log-that-lacked-them.md), and then shown by a test.

**How it showed.** After a backup, ten rows moved to the files. The log was put back to an older copy and took other records at their positions. The salvage of that backup left the ten rows out, without an error.

**Cause.** A salvage leaves a moved row to its log, and asked only whether the log reaches its position.

**Fix.** It also reads the record there, and stops if that has another key or, in a table without a key, other values. The error says how to go on, which gave every row once.
A remap also makes values differ, so movers now [note the mapping](a-salvage-doubled-rows-after-a-remap.md) of any log that was remapped, and a record may agree by any of those.

**Test.** `OldBackupIT.movedRowsWhosePositionsTheLogHasGivenToOthersComeBack` and `aRowThatMovedUnderALaterMappingIsStillTakenForItsRecord`.

**Cost.** The salvage reads the records of all rows that it leaves to a log; not measured. If rows moved after a remap of which there is no note, it stops too, and the log must be detached.
A new record with the same key at the same position passes for the old one, since the row may have been corrected.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
