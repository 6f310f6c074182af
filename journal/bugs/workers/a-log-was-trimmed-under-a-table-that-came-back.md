# A log is trimmed under a table that came back

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/62.

Found by an independent test of the fixes to keyed tables and trimming.

**How it showed.** One of a local log's two tables is relocated to a copy, and later back. If the other's collector runs before any worker of the first, it trims records that the first shows and has not moved, and its queries fail. b23ec63d keeps them.

**Cause.** `StrandedHolds` ends the hold and posts `places-elsewhere-`. `Relocation` takes no hold at its target, and `Doubts.missingHold` believes that note although the table is back.

**Fix.** The catalog gives a digest of each sharer's location, and the note names that of the copy. It counts only while the two agree. Otherwise the table lacks its hold, and nothing is trimmed.

**Test.** `StrandedHoldsIT.aTableThatCameBackFromACopyKeepsItsRecords`.

**Cost.** It left [a race, and a stop after a second relocation](../recovery/a-collector-trimmed-a-table-that-had-just-arrived.md).
