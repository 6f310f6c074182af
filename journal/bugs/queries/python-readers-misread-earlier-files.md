# PyIceberg and Polars misread files from before a change of schema

Date: 2027-01-09. Area: queries. Status: open. Ids: K12, engines/11, engines/04, engines/06, K43, engines/03.

Found by the differential test, and an independent test of the engines.

**How it showed.** After a column was added, a null passed PyIceberg's `!=`. After a widening it lost a row under `f > 0.1`. Polars failed on a narrower decimal or struct. Spark missed an attached 0 under the constant `-0.0`. Attached tables with other field ids, UUIDs or some statistics got 422.

**Cause.** Each engine does that on a plain Iceberg table too. The front listed the files as they were.

**What was tried.** The front lists converted copies of own, cached and attached files, as `Serving` decides. That mends stores and caches below 256 MiB. A larger one keeps these faults: one added column would copy all of it before the next answer, and a refusal would stop every Python query. A copy of the footer alone cannot add a column without copying the pages too.

**Test.** `test_evolved.py`, `AttachedTableTest.aSmallTableThatEnginesWouldMisreadIsShownAsCopiesWithoutBounds` and `IcebergRestIT.anAttachedTablesFieldIdsCannotMislead`.

**Cost.** Up to 256 MiB for each store and schema, for which the first caller waits. The footers of a small store are read after each fold.
