# A second salvage exported discarded rows again

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/36.

**Found by** an independent test of the operator's tools.

**How it showed.** A table without a key lost a file, and was salvaged, exported, ingested and discarded. The next salvage's export called the same rows missing, so the ingest doubled them.

**Cause.** After a salvage the export reads all that has moved out of the logs and row stores. A discard noted only which files it gave up.

**Fix.** A discard notes the origins of the copies at which the table has no row, with their history and their log's identity. Later exports put those in `other`, wherever the copy is. Every store of the table gets the note, since any may be the next to lose data. No format level is needed, because earlier releases pass over such notes.

**Not chosen.** The ranges that had moved by the discard, which row stores note already. They include the rows that the table still had, whose later loss must be `missing`.

**An earlier release's discard** (recovery/36) left only those ranges, or the same mark in a log as a collector does. A salvage now finds that the table was salvaged and discarded before and has no such note, and leaves a blank one that says so.
Until the next discard, an export that finds [more rows than were lost since](a-second-salvage-calls-equal-rows-other.md) compares by values: of equal rows one is `missing`, and none if the table has or had another. The rest go to `other`, also if they were equal by chance.
The bounds in the lost files' manifests would not do, since a compacted file spans the origins that were given up.

**Test.** `DiscardedRowsIT`, and the simulation's seeds from 2000000 on.

**Cost.** A note in each store for each discard of lost rows, which stays. It has some hundred bytes, and up to three more for each row if they are scattered.
