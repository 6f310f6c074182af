# `backup check` missed a living catalog's ingests into the log

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/67.

**Found by** a second independent test of the operator's tools.

**How it showed.** A restored copy passed its check, and shut the living catalog out of its stores.

**Cause.** Only row and file stores were asked for recent writes.

**Fix.** It also looks for records that an ingest has stamped for this table since the restore. An idle catalog still leaves no trace.

**Test.** `LaterDefinitionsIT.anIngestIntoTheLogAfterTheRestoreShowsThatTheOldCatalogLives`.

**Cost.** None.
