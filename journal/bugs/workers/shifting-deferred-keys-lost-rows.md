# Shifting deferred keys lost rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/22.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** `SET id = id + 1` under a deferrable key left one row of three.

**Cause.** The source had two rows of a key for a moment, and the delete of the older took the newer.

**Fix.** In a table ordered by `source.lsn`, an insert over a live row marks its key for that transaction, whose next delete then spares the row. If that delete's `before` may be the newer row, it is also set aside.

**Test.** `DebeziumRecordsIT.shiftingDeferredKeysKeepsEveryRow`.

**Cost.** None.
