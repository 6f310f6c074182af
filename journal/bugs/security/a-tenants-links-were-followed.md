# A tenant's links were followed

Date: 2027-01-06. Area: security. Status: fixed. Ids: C3.

Bug C3. Found by an independent review of security.

**How it showed.** A tenant put links into its own directory. The SQL server then showed it another's rows, the pool showed its own key as a
log's identity, and the collector deleted another table's files. A file name with backslashes led DuckDB out of the directory too.

**Cause.** A location was checked once, and all below it was then opened by name, by fedcat, DuckDB and SQLite.

**Fix.** Under any list of locations but `*`, `Disk` and `DiskFiles` reach a file through a `Walk`, which opens each name from its open parent
and follows no link. Logs, holds, writers, markers, file stores with their fences and marks, SQLite's generations and a pool's inboxes all use it.
DuckDB gets a copy with a plain name. A new SQLite lane records whose it is, and each connection checks that. A local log's identity must be a
UUID. Holds and fences ignore directories. [The guide](../../../docs/security.md#locations) says what a race can still do.

**Test.** `WalkTest`, `ConfinedLogTest`, `ConfinedFilesTest`, `LaneDatabaseTest.aLinkInPlaceOfAFileIsRefused` and
`LaneDatabaseTest.anotherSourcesDatabaseIsNeitherReadNorWrittenNorCopied`.

**Cost.** Under a list, each use of a local file takes a few system calls for each directory, and local Parquet files are copied for DuckDB.
Neither was measured. The operator's own links below an entry are refused too. A new SQLite lane has one more table, `lane_owner`.
