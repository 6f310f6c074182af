# A restore was hidden from readers

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: B21.

Bug B21. Found by independent tests of the catalog and the engines.

**How it showed.** A JSON cut that named a lost version got an older table and no error. A front served a lost snapshot for ten
seconds. A cache in a file store that was attached again showed lost rows in place of saved ones.

**Cause.** Only binary cuts tested for lost versions. The front and the cache took a table's `changedAt` and a log's positions
never to go back.

**Fix.** JSON cuts, by `@version` or `If-None-Match`, and `history?before` get `restored`. The front's key includes the last
restore. So do the names of cached files, which begin with `rVERSION-`. We chose a prefix over a directory so that a takeover or a
drop finds every earlier cache in one listing.

**Test.** `BackupLongIT.aStoreThatMovedIsTakenOverByItsFirstWriterAndNoReaderMissesTheRestore`,
`BackupTest.whoeverNamesSomethingLostIsTold`, `SnapshotsTest` and `FileStoreContract.aRestoredCatalogHasACacheOfItsOwn`.

**Cost.** A restored catalog starts with an empty cache. `fedcat cut --json` shows `restored_at` for its older tables.
