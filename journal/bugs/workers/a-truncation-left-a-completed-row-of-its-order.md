# A truncation left a completed row of its own order

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/71, keyed/48.

Found by an independent test of the fixes to keyed tables.

**How it showed.** In a table of two partitions that is ordered by `source.ts_ms`, a transaction updated a row, whose long value was left out, and then truncated. A publish fell between the two. The row stayed, with no bad record.

**Cause.** The completed row belongs to an edit. `Truncations.compareTies` reads places only for rows of the log, and `precedes` takes those of edits only if the log has one lane.

**Fix.** For a row of an edit that has the truncation's order, it goes back through the log until it meets that key's last record of this order, and compares their places.
If the log no longer has it, the row stays, and the truncation is also listed as a bad record.

A mark for each completed row was rejected, since those would push rarer marks out.

**Test.** `DebeziumRecordsIT.aTruncationTakesTheCompletedRowsThatCameBeforeItInItsOwnOrder`.

**Cost.** Such a truncation reads the log back to its transaction's beginning, or all that it holds if a statement gave a row that very order.

**Open** as `keyed/48`: the row whose record the log no longer has. The rejected mark has not been tried in code.

What was left open here [is fixed since](a-guess-about-a-debezium-delete-lost-rows.md).
