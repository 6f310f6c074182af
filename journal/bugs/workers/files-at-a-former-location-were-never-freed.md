# Files at a former location, and those that a server had open, were never freed

Date: 2027-01-06. Area: workers. Status: open. Ids: E25.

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

**Still open.** A replaced file of the cache stays under an older named pin, and in a catalog that has no further commit. In both, the horizon never passes the last version
that may have the file. Deleting by age alone could fail a long job that reads the file under a named pin, and a collector that may only read cannot see others' pins.
A fix needs the table's retention to name the pinned versions and the retention time, and the collector to know which of those versions show a row of the file. It was not built.

Two smaller fixes were weighed, and both could fail a query that is entitled to the file.
Letting a collector that may only read assume that an old pin predates the file is wrong, since the horizon is only the oldest pin, and hides every later one.
And in an idle catalog the file's last version is the present one, whose pin never ends: a long query or a named pin at that version may have been given the file before it was replaced,
and nothing tells that cut from a new one. Only a commit separates them, and any commit to any table does. A collector that may only read cannot make one.
