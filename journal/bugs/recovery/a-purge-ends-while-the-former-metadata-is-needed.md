# A purge ends while the former metadata is needed

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/73.

Found by an independent test of the fixes to recovery, at dcc02de7.

**How it showed.** After a relocation, a purge without dead rows exits with 0 at once. Once the old metadata is deleted, as the guide then allows, a pinned backup's version cannot be read, and the collector fails.

**Cause.** The purge writes the manifests again, but `LeftInFiles.search` waits for the horizon only if there are dead rows.

**Test.** `harness/known-issues/run recovery/73`.
**Fix.** The guide to stores no longer allows that. Only after a purge of deleted rows, which waits for the horizon, is the former metadata needless, and that purge erases it by itself.

**Test.** `PurgeIT.nothingStaysInTheMetadataOrTheCacheOfAFormerLocationAndNeitherIsNeeded` covers what the guides still say.

**Cost.** None.
