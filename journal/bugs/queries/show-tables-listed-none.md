# Other spellings of `SHOW TABLES` listed no table

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N16.

Bug N16. Found by an independent test of the clients and connectors.

**How it showed.** In `fedcat sql` without a server, `SHOW TABLES -- comment`, `FROM (SHOW TABLES)` and `SHOW ALL` listed nothing, and exited with 0.

**Cause.** Only the plain spelling was answered from the catalog. DuckDB answered the others for its own, empty database.

**Fix.** They are refused, as the SQL server refuses them.

**Test.** `PruningIT.duckDbDoesNotListItsOwnTables`.

**Cost.** None.
