# A rename failed an UPDATE of another column

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/47.

**Found** by an independent test of rows under load. The UPDATE failed with DuckDB's binder error.

**Cause.** The query was written for one cut and run on the next.

**Fix.** It is written, checked and run under one held cut. Trying again after the error would starve beside steady changes.

**Test.** `StatementsIT.anUpdateSucceedsThoughAnotherColumnIsRenamedBeforeEachCut`.

**Cost.** One more parse, and one cut less. Not timed.
