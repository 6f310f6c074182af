# Truncating a date by the hour lost rows

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N7.

Bug N7. Found by an independent test of the clients.

**How it showed.** `date_trunc('hour', day) = DATE '2026-03-02'` found no row, and `>` also gave the equal day.

**Cause.** DuckDB's expression rewriter turns the comparison into a range of one hour, and rounds that to dates. Its rules cannot be turned
off singly.

**Fix.** `DateTruncation` finds the queries that may truncate a date by less than a day. They are pruned and run without the rewriter.

**Test.** `PruningIT.truncatingADateLosesNoRow`.

**Cost.** Those queries skip fewer files. A query that truncates a timestamp by less than a day is planned once more. Not measured.
