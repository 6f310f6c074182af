# The rows of a table that was created after the backup were in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: newcomer/03.

**Found by** a newcomer's walk through the guides.

**How it showed.** The table was created again after the restore. Its export was empty, and nothing seemed to be kept.

**Cause.** Stores keep rows under the table's id, and the new table has another.

**Fix.** `table create`, the first edit and the collector leave a plate under the table's name in its file store, with its id and its row stores' columns. The export and the discard treat a lost id as a dropped namesake. Listing a location's unknown ids was rejected: tables share locations, so it would export and discard another table's rows.

**Test.** `LaterDefinitionsIT.theRowsOfATableThatCameAfterTheBackupAreFoundByItsSuccessor`.

**Cost.** One small file for each table, under `LOCATION/fedcat-tables/`. A table without a file store has since got its plate in its row stores.
