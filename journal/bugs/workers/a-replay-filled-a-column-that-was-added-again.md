# A replay filled a column that was added again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/70, keyed/45.

Found by an independent test of the fixes to keyed tables.

**How it showed.** Debezium repeated a change from before a drop. The column that had been added again then showed the dropped value, in a table that keeps the envelope's `ts_ms`, or is ordered by `source.ts_ms`.

**Cause.** `Repeats` spares the row only in the order of `source.lsn`, and if all other columns are equal. The time of the envelope is new in a replay.

**Fix.** A record that ties with its key's row, and is from before a column was added, leaves that column null if the row has a null there. Its other values count, so the edit may add the row.

In the order of `source.lsn` every tie is a repeat. In other orders a later change may tie too, as a backfill does. There the first round after the column was added marks how far the source had been published.
That is the highest order if it is a field of `source`, and otherwise the `source.ts_ms` of the log's last changes. See `AddedColumns`.

A mark that rises with each round was rejected: it takes a replay of the column's own values for old ones, and loses them.

**Test.** `DebeziumRecordsIT.norDoesItInAnotherOrderOrBesideTheEnvelopesTime`.

**Cost.** The first round after a column is added behind a dropped one goes through the keys once.

## Without that mark

There is none if an earlier release published the first round, or if the order is a column of the row and the log was trimmed to its end before that round.
The table then holds no place in the source from before the drop. A repeat and a backfill that keeps its row's order leave the same evidence, and the backfill must be applied.

**Open** as `keyed/45`, for the trimmed log. [A review](../../runs/a-review-of-tests-and-limits-since-e5eb667c.md) found that this is no proof: each round could note its highest `source.ts_ms`, and the added column could keep that value. That has not been tried.

## How it ended

[A field serves one column](../../decisions/a-field-serves-one-column.md). The test is `FormerFieldsIT`.
