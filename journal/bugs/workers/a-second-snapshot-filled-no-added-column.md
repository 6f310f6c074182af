# A second snapshot filled no added column

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/86.

Found by an independent test of the fixes to keyed tables, with the real Debezium.

**How it showed.** A table is ordered by a column of its rows, and once dropped a column. The source gains a column of another name with a default, and a second snapshot sends it. The table keeps null there, and lists no bad record.

**Cause.** A snapshot's `source.sequence` begins with null, which `ChangeRecords.committedAfter` reads as 0. So `AddedColumns.laterThan` takes each of its rows for a repeat from before the drop. It came with [the fix of replays](a-replay-filled-a-column-that-was-added-again.md).

**Fix.** A snapshot's row is never a repeat. A streamed change goes by its `source.ts_ms`, and not by its sequence, which also has a null in a connector's first transaction, and begins anew in a new source.

**Test.** `DebeziumRecordsIT.aSnapshotOrABackfillFillsAColumnThatWasAddedAfterADrop`.

**Cost.** One more field is decoded if the order is not the source's.
