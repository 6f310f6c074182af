# The guide to purges said to erase metadata that the table needs

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/45.

**Found by** an independent test of the fixes to recovery.

**How it showed.** After an operator had erased a former location's metadata, every query failed.

**Cause.** A new sentence of the guide. Snapshots go on naming manifests there.

**Fix.** A purge writes the manifests that lie at a former location again at the present one. Once no retained version needs them, it erases the metadata and the cache there. It leaves any file whose name the present location has too, since the two may be one place. A former location is also recognized by its data files.

**Test.** `PurgeIT.nothingStaysInTheMetadataOrTheCacheOfAFormerLocationAndNeitherIsNeeded`.

**Cost.** The first purge after a relocation commits one more snapshot, and waits for the horizon.
