# A constant of over 20 million characters failed its query

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N99.

Bug N99. Found by an independent test of security.

**How it showed.** `SELECT repeat('x', 88000000)` failed with a complaint about JSON, although the documents allow a row of 128 MiB.

**Cause.** DuckDB computes such a value while it plans, and the reader of its plans had the library's limit on the length of a string. Behind that, Arrow rounded a value of over 64 MiB up beyond the limit on a batch.

**Fix.** The reader has no such limit, and a batch has room for the rounding. A runner's memory still has one.

**Test.** `SqlServerLongIT.aRowThatIsLargerThanAThirdOfTheServersHeapFailsOnlyItsOwnQuery`, which also tests the server's own refusal again.

**Cost.** None.
