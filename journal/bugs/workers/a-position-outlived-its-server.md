# A position outlived its server

Date: 2027-01-10. Area: workers. Status: fixed. Ids: keyed/93.

Found by [a check of inherited tables and positions](../../runs/inherited-tables-and-the-changed-tests.md).

**How it showed.** A table was emptied, forgot its deletes, and was filled from a server with a lower `source.lsn`. A column with a position was null in every new row.

**Cause.** `FieldStarts` compares with a place in the former server, and nothing showed that place or asked about it.

**Fix.** `table show` prints positions. While one is above 0, `table upsert` neither forgets a Debezium table's deletes nor keys a plain table for Debezium without `--keep-positions`.
A position that is simply too high still hides values, as it was told to.

**Test.** `UpsertCommandIT.aTableBeginsAnewOnlyOnceItsPositionsAreConfirmedOrGone`.
