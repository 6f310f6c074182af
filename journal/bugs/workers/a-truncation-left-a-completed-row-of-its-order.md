# A truncation left a completed row of its own order

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/71.

Found by an independent test of the fixes to keyed tables.

**How it showed.** In a table of two partitions that is ordered by `source.ts_ms`, a transaction updated a row, whose long value was left out, and then truncated. A publish fell between the two. The row stayed, with no bad record.

**Cause.** The completed row belongs to an edit. `Truncations.compareTies` reads places only for rows of the log, and `precedes` takes those of edits only if the log has one lane.

**Fix.** None yet.

**Test.** `harness/known-issues/run keyed/71`, which is expected to fail.
