# A second salvage exported discarded rows again

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A table without a key lost a file, and was salvaged, exported, ingested and discarded. The next salvage's export called the same rows missing, so the ingest doubled them.

**Cause.** After a salvage the export reads all that has moved out of the logs and row stores. A discard noted only which files it gave up.

**Fix.** A discard notes the origins of the copies at which the table has no row, with their history and their log's identity. Later exports put those in `other`, wherever the copy is. Every store of the table gets the note, since any may be the next to lose data. No format level is needed, because earlier releases pass over such notes.

**Not chosen.** The ranges that had moved by the discard, which row stores note already. They include the rows that the table still had, whose later loss must be `missing`.

**What stays.** An earlier release's discard left only those ranges, or the same mark in a log as a collector does. So its rows can be missing once more, which is the open bug recovery/36. Not tried: a salvage could note which origins its own lost files held.

**Test.** `DiscardedRowsIT`, and the simulation's seeds from 2000000 on.

**Cost.** A note in each store for each discard of lost rows, which stays. It has some hundred bytes, and up to three more for each row if they are scattered.
