# `verify` passed a table that lacked rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: B11.

Bug B11. Found by independent tests of the stores and of the known issues.

**How it showed.** A faulty mover handed rows off without copying them, and `verify` exited with 0. In a Kafka topic it called them `skipped`. In a
table through whose row store many rows had passed, it called them `deleted`.

**Cause.** Every hole in a topic was put down to transactions. Every row that had left a row store counted as one that may have been deleted. And rows that
were ingested into a row store were not looked for if the table had a log.

**Fix.** `verify` reads the holes that the topic still has. One with a committed record is absent, and one without is no finding. A correction says how
many rows it deletes, and the catalog adds that up, along with the positions that were handed into each row store. Absent rows that outnumber the
deletions are a gap.

**Test.** `TopicChangesLongIT.verifyTellsTheMarkersOfTransactionsFromRowsThatAMoverLost`, `VerifyIT.aGapIsNotTakenForDeletionsThatNoCorrectionMade` and
`rowsThatWereIngestedIntoTheRowStoreAreAccountedForToo`.

**Cost.** `correct` gains the field `deleted`, the API gains `row-counts`, and snapshots and backups gain the counts. `verify` reads again the part of
a topic that has holes; not measured. It fails for good after a salvage that gave rows up. Holes that a topic has trimmed needed
[a further fix](verify-could-not-tell-lost-rows-from-markers.md).
