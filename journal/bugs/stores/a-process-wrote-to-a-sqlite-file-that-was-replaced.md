# A process wrote to a SQLite file that had been replaced

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A10.

Bug A10. Found by an independent test of the rows.

**How it showed.** The runbook says to put a newer copy of a row store in place. A running pool then moved a row into the deleted copy, and it was
gone. A running SQL server went on failing.

**Cause.** A lane's database was opened again only when its generation's number changed.

**Fix.** `SqliteFile` remembers which files the database, its `-wal` and its `-shm` were, since a copy may differ in the last two alone.
`LaneDatabase` compares them before and after each transaction. If they differ, it opens the new files and repeats the transaction.

**Test.** `LaneDatabaseTest.aProcessGoesOnInTheFilesThatWerePutInPlace` and `aWriteRunsAgainIfItsFilesWereReplacedMeanwhile`.

**Cost.** Six more `stat` calls for each transaction; not measured.
