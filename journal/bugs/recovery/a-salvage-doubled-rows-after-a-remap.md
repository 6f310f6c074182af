# A salvage doubled rows after a remap

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: B47.

Bug B47. Found by an independent test of restores.

**How it showed.** After a backup of a table without a key, its log was attached under another name and a column was remapped. The salvage of that backup left 31 rows of 21.

**Cause.** A row that moved under an unknown name counts as a log's record only if it has that record's values. The salvage read the record by the backup's mapping,
and the mapping that the row was made by was lost with the catalog. An attachment with another mapping, or a remapped key, did the same.

**Fix.** Before a mover first copies from a log that was attached after its table was created, and after each remap of it, it notes the source's name and mapping on the log's board.
The salvage also reads the record by each mapping that was noted for the row's source. The values must still agree, since the name may have been another log's too.
The collector takes the notes down once the table has been dropped.

Without a note we could have looked for each value anywhere in the record. That would take `(1, 2)` from another log for `(2, 1)`, and lose a row.

**Test.** `OldBackupIT.recordsWithoutAKeyThatMovedUnderAnotherNameAndMappingShowOnce`.

**Cost.** Such a mover reads the board once for each schema, and posts one note for each mapping; not measured. Logs that a table was created with cost nothing until they are remapped.
A mover that cannot post, as on a full disk, warns, moves the rows all the same, and tries again at its next hand-off. Rows for whose mapping there is no note, as those that an
earlier release moved, are brought back as before, with the salvage's remark about their source.

**What is left.** Those rows show twice, which is the known issue N191: 25 rows of 20 in its script. Without the note, such a row has a source's name that nobody knows, and values that differ from the record's.
So has a row of another log that happens to have the same lane and position, and that one must be brought back. A salvage that cannot tell the two apart keeps the row.
