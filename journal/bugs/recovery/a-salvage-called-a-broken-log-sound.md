# A salvage called a broken log sound

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N37.

Bug N37. Found by an independent test of the fix of A24, which caused it.

**How it showed.** For a log that had lost its last records, `salvage` said "Nothing is missing" and exited with 0, while every query failed.

**Cause.** It looked only at where each lane begins.

**Fix.** It checks the log against the table's bounds from there on, and fails with the log's own error, which says how to go on.

**Test.** `BrokenStoresIT.aSalvageDoesNotCallALogSoundThatHasLostItsEnd`.

**Cost.** Such a log must be repaired before the table's other sources are salvaged, unless `--source` leaves it out.
