# Flink lost -0.0 under a filter, and cut times

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B38.

Bug B38. Found by an independent test of the engines.

**How it showed.** Through the front, Flink counted 0 of 100 rows of `-0.0` under `delta = 0`, in fedcat's own files. It also cut each `time` to milliseconds.

**Cause.** Iceberg's connector tests every row with Iceberg's own order of doubles before Flink sees it, so no change to a footer helps.

**Fix.** To write 0.0 would change a value, and to refuse the table would close it to Spark and Trino, which are right. A request does not say which engine sent it. But Flink alone takes a table's properties for options of its scan.
So while a table holds such a value, the front sets the property `split-lookback`, which must be a number, to a message, and Flink fails with it. The hint `OPTIONS('split-lookback'='10')` lets a query through. Our writers note the fields with such values in each footer.

**Test.** `FilesForStockEnginesTest.theFieldsWithValuesThatFlinkMisreadsAreKnown`, and `StockEnginesLongIT`.

**Cost.** Every Flink query of such a table needs the hint. For a table with a float, double or time column, a front reads each new file's footer, and those columns of an earlier release's files. Not measured.
