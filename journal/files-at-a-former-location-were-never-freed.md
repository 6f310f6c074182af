# Files at a former location, and those that a server had open, were never freed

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

**Still open.** A replaced file of the cache stays under a collector that is restarted every two minutes or sooner, under an older named pin, and
in a catalog that has no further commit. No fix was built. Deleting by age alone could fail a long job that reads the file under a named pin, and
a collector that may only read cannot see others' pins.
