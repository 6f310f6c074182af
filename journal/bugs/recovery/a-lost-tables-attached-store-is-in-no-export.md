# A lost table's attached store is in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/88.

**Found by** an independent test of the fix for later sources with relative locations.

**How it showed.** After the backup a table is created, and a row store with a relative location is attached to it. Both steps are repeated after the restore. The row store gets a new directory, and the export lacks its rows without a word.

**Cause.** `FormerStoreDirectories.ofLostSource` takes the keys of `namePlatesAround` for ids of tables. They are ids of schemas, and the attachment has replaced the plate of the first.

**Fix.** It takes each plate's table id.

**Test.** `RestoredCatalogIT.laterSourcesAndALaterNamesakeOfADroppedTableAreFoundToo` now attaches a row store to the later table too.
