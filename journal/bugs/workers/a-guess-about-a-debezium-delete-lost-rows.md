# A guess about a Debezium delete lost rows

Date: 2027-01-10. Area: workers. Status: fixed. Ids: keyed/48.

**How it showed.** Under a deferrable key, a table ordered by `source.ts_ms` kept one row of three after `SET id = id + 1`. In the order of `source.lsn`, a swap lost a row after a delete that had been listed as a bad record. A `TRUNCATE` left a completed row whose record was trimmed.

**Cause.** `Resolution` knows transactions only by `source.lsn`. Where the records did not decide, `DoubledKeys` and `Truncations` guessed and went on.

**Fix.** [Each such record stops its lane](../../decisions/a-doubt-stops-its-lane.md).

**Test.** `DoubtsIT`.
