# Files at a former location, and those that a server had open, were never freed

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E25.

Bug E25. Found by an independent test of suspected faults.

**How it showed.** A file store was relocated, and its table was dropped and collected. Its data files stayed at the former location. A SQL server
kept the deleted SQLite files of a dropped table open.

**Cause.** The collector listed only the present location. A lane's database was closed only by its next use.

**Fix.** Before the collector deletes a manifest, it deletes the data files at other locations that the manifest names and no retained version has. It spares
a location that other restores have taken over than the present one: a trial copy's manifests name the original's files. A process
looks every 5 s whether the SQLite files that it has open were deleted.

**Test.** `IcebergStoreTest.theFilesAtAFormerLocationAreFreedOnceNoVersionHasThem`, `aDroppedTablesFilesAtAFormerLocationAreFreed`,
`aTrialCopyThatWasRelocatedFreesNothingOfTheOriginal` and `LaneDatabaseTest.anIdleReaderLetsGoOfALaneThatWasDropped`.

**Cost.** A snapshot's manifest is read once more before it is deleted; not measured. The metadata at a former location stays, and so do its data files
after a later restore, or if it cannot be reached at that moment.

**A collector that was restarted often** never freed a replaced file of the cache, since it kept its notes in memory. It now leaves them in `cache/notes` after each round.
They hold for how long a collector has seen each file out of use, and the last version that may have it, so they rely on no wall clock. Lost or damaged notes only delay a deletion.
The test is `CacheIT.aCollectorGoesOnFromTheNotesOfTheLast`. It costs a listing, a write and a deletion in each round in which replaced files wait.

Replaced files under an old pin, and in an idle catalog, [were fixed later](replaced-cached-files-stayed-under-an-old-pin.md).
