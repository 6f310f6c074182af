# A delete was taken for a deferred key's, and a deferred key's for an ordinary one

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/34.

Found by an independent test of the fixes to keyed tables, and by reading the first mend.

**How it showed.** One transaction inserted and deleted a key of which the table had a row, from a statement or after a missed delete. The inserted row stayed. The first mend exempted a statement's rows, and so a shift of deferred keys lost a snapshot's row that a statement had updated. A third row of one key, or one that passed through a taken key, also left the wrong row or none.

**Cause.** The resolver decided at the insert, by who had written the displaced row. That says nothing about the source.

**Fix.** It decides at the delete, by [the values that the delete carries](../../decisions/a-delete-names-its-row.md).

**Test.** In `DebeziumRecordsIT`: `shiftingDeferredKeysOverASnapshotsRowThatAStatementUpdatedKeepsEveryRow`, `aRowThatOneTransactionInsertsAndDeletesGoesAfterAMissedDelete`, `aRowThatPassesThroughATakenDeferredKeyLeavesThatKeysRow` and `equalRowsOfADeferredKeyAreCounted`.

**Cost.** A round with an insert over a row is resolved twice, and reads the displaced rows.
