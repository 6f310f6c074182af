# A purge left a SQL server's copy

Date: 2027-01-09. Area: security. Status: fixed. Ids: rows/20, K47.

Found by reading what `purge` prints, and shown on a server.

**How it showed.** `purge` succeeded while a runner's local copy of a data file still had the deleted value.

**Cause.** A copy went after an hour without use, or if its table was still being queried when the file was replaced.

**Fix.** Eight times in each retention, a runner lists the tables that it has copies of, and deletes those of files that are gone. A purge waits a whole retention after it has replaced a file.
Live copies go by the path of their file, so they go with it. Expiring all copies by age was rejected, since a table that is read every ten minutes would be fetched each time.

**Test.** `RunnersLongIT.aPurgedRowLeavesTheLocalCopies`.

**Cost.** One cut and one listing for each such table and runner, every 75 s by default. `purge` cannot see a server that is frozen, or that has just read an older version, so it still names these copies.
