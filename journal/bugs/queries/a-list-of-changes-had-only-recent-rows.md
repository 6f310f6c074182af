# A table's changes listed only its recent rows

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B41.

Bug B41. Found by an independent test of the queries.

**How it showed.** Through the front, Spark's `t.changes` gave 0 rows for a table of 4, without an error.

**Cause.** Iceberg takes a snapshot to have added only the manifests that carry its id. The front lists the file stores' manifests unchanged, so only the cached rows counted.

**Fix.** No snapshot of the front's has a parent, so there is no right answer to give. Iceberg refuses to list the changes of a snapshot that has a manifest of deletes, so each snapshot now has an empty one. Other scans pass over it.

**Test.** `IcebergRestIT.aListOfChangesIsRefusedSinceItWouldHaveOnlyTheCachedRows`, and `StockEnginesLongIT`.

**Cost.** One more small file for each snapshot. Iceberg's error speaks of delete files, which the guide explains.
