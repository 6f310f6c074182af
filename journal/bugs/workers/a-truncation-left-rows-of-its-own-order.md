# A truncation left other lanes' rows of its own order

Date: 2027-01-09. Area: workers. Status: fixed.

Found as a lead of [an independent test](../../runs/the-fixes-to-keyed-tables-at-9c5d8267.md).

**How it showed.** In the order of `source.ts_ms`, all changes of a transaction tie. A row that it inserted before its `TRUNCATE` stayed, if it lay in another partition.

**Cause.** Only a shared lane decided a tie.

**Fix.** The second number of `source.sequence` does. The truncation reads it from the tied rows' records, and leaves its own in a mark for those that come later.
A row whose record has no such number, or that was completed in an earlier round, goes by its lane as before.

**Test.** `DebeziumRecordsIT.aTruncationTakesTheEarlierRowsOfItsOwnOrderFromOtherLanes`.

**Cost.** Such a truncation goes through the keys twice.
