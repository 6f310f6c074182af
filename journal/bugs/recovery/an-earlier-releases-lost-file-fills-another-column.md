# An earlier release's lost file fills another column

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/98.

**Found by** an independent test of [an earlier fix](a-later-table-of-an-earlier-release-is-in-no-export.md), at e5eb667c.

**How it shows.** After its backup, 30b91500 creates a table and moves a row. It renames `price` to `gross`, adds a new `price`, and folds. After the restore, the export has the row's `gross` as its `price`, and the ingest takes that without a word.

**Cause.** `TablesWithoutPlates.plateOf` gives the snapshot's names to the row stores only. A data file keeps the names that it was written with. A real name plate names the file store's fields too.

**Fix.** The stand-in for a plate names the fields of the file store too, also for `--lost-id`. The names are those of the newest snapshot, or of the newest data file that came after it and that no snapshot lists.

**What failed.** The snapshot's names alone put the values of later files into the wrong columns. The highest field id does not tell the later schema, since a drop lowers it.
A snapshot does not keep all its earlier schemas, so they cannot tell an older file either. A change of schema after the table's last write has left nothing in any store.

At first only the newest snapshot's files were left out. A file that a compaction had replaced then gave its names if a copy had made it the newest, and the test failed now and then, by the order in which it touched the files.
It now always gives the oldest file the newest time, and fails each time without the mend. A copied file that no snapshot ever listed is still judged by its time.

**Test.** `LaterDefinitionsIT.itsOlderFilesGiveNoValueToTheColumnThatHasTakenAName`.
