# A stale proof spared the search for copies

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N130.

Bugs N130 and N131, gaps in the fix of [N117](../recovery/a-lost-catalogs-note-spared-the-search-for-copies.md). Found by reading that fix, and then shown by tests.

**How it showed.** A faulty mover left a record out, the collector did not look for it, and the log was free to be trimmed. That happened after a restore if the lost catalog's hold had passed the record while
another table kept it in the log, or if the lost catalog's collector woke up late (N130). It also happened in a lane that had been truncated and attached again (N131).

**Cause.** The notes and holds that say how far the search has come lie beside the log. They outlive both the catalog whose hand-offs they are about and the records at their positions. A takeover lowered only the notes, and only once.

**Fix.** `CopyProofs` judges each proof when it is read. One from before a restore counts only up to that backup's start. One whose lane no longer has what was published then does not count in that lane.

**Test.** `HoldsTest.theHoldOfALostCatalogIsNoProofOfASearchBeyondItsBackup`, `aLostCatalogsCollectorThatWakesUpAddsNoProof` and `BrokenStoresIT.theSearchOfALogThatWasTruncatedSinceDoesNotCountForItsNewRecords`.

**Cost.** A note also has the published ends and their marks. A collector that starts checks the log once more for each proof, and after a truncation once for each lane. Not measured.
