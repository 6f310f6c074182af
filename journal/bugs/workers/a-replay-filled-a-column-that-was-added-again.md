# A replay filled a column that was added again

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/70.

Found by an independent test of the fixes to keyed tables.

**How it showed.** Debezium repeated a change from before a drop. The column that had been added again then showed the dropped value, in a table that keeps the envelope's `ts_ms`, or is ordered by `source.ts_ms`.

**Cause.** `Repeats` spares the row only in the order of `source.lsn`, and if all other columns are equal. The time of the envelope is new in a replay.

**Fix.** None yet.

**Test.** `harness/known-issues/run keyed/70`, which is expected to fail.
