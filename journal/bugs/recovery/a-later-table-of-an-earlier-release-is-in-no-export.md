# A table that an earlier release created after its backup was in no export

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found** as a lead of an independent test of the operator's tools.

**How it showed.** 30b91500 took a backup, created a table and wrote to it. This release restored the backup, and the table was created again. Its export was empty.

**Cause.** That release posts no [name plates](a-table-from-after-the-backup-was-in-no-export.md).

**Fix.** Every snapshot that a folder writes has its table's name and columns. `FoldedNamesakes` reads the newest one of each older table at its file store's location,
and `TablesWithoutPlates` makes a plate of it. The export, the discard and the purge all go by that.

**What cannot be known.** Until its first fold, that release wrote the name only into a log's hold, which has no table id. Tables share locations, so two lost tables of equal definitions leave the same stores whichever had which name.
The operator therefore names the id, with `backup export --lost-id`, and an empty export says so. A discard takes no such id, since a wrong one would free another table's rows. The export refuses the id of a table that the catalog has, whose rows it once called missing (`theIdOfAnotherLivingTableIsRefused`).

**Test.** `LaterDefinitionsIT.aLaterTableWithoutNamePlatesIsFoundByItsSnapshotAndNotByAnotherTable` and `aLaterTableThatLeftNoNameIsExportedByItsId`. Both fail without the fix. The case on 30b91500's own stores passes, also on PostgreSQL and S3.
There the first fix found nothing, since a store's listing leaves deeper files out. `FileStoreContract.aTableIsFoundByItsNameOnceItIsFolded` covers that.

**Cost.** In a restored catalog, those commands and `bad-records` read one metadata file of each older table at the location. On S3 they list all of the location's files.
