# Keying applied an older tombstone once it was trimmed

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/73.

Found by an independent test of the fixes to keyed tables.

**How it showed.** A table was ordered by a header. While it was plain, an old tombstone was repeated after the newer row of its key, and the log was trimmed. Keying the table dropped the newer row.

**Cause.** A `NotedDelete` keeps no order. Without the record, `UnappliedDeletes` lets a tombstone go by its arrival.

**Fix.** None yet.

**Test.** `harness/known-issues/run keyed/73`, which is expected to fail.
