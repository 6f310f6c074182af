# Spark skipped an attached file that held NaN

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B43.

Bug B43. Found by an independent test of the queries.

**How it showed.** Through the front, stock Spark missed the 50 attached rows of NaN under `d > 1e9`.

**Cause.** NaN is the greatest double in Spark's SQL, but the bounds in a manifest leave it out. So do those in some writers' footers, and DuckDB trusted those too.

**Fix.** In place of a manifest whose files may hide a NaN, the front lists a copy without the bounds of floats and doubles. It refuses the table only if a footer hides one,
since we may not change the owner's files. DuckDB is told that any file can have NaN.

**Test.** `AttachedTableTest.anEngineThatGoesByTheBoundsOfAManifestStillFindsItsNaN` and `aNaNThatAFootersBoundsLeaveOutIsNotShownToStockEngines`.

**Cost.** The copies are kept in memory, and written with every snapshot. Unless a manifest counts no NaN, a front's first load reads those columns. Not measured.
