# A field that a salvage had forgotten read as null under a later backup

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: simulation/2.

**Found by** the simulation.

**How it showed.** An old backup was restored, a column dropped, and the row store salvaged. A later backup was then restored, and showed null in that column.

**Cause.** The salvage went on from later rows, and took the field for one that a lost commit had added. It erased it without a trace, so that its name could be used again.

**Fix.** It leaves an entry with the name and the restore. A mapping from before that restore then fails, as for a collected field.

**Test.** `LaterDefinitionsIT.aColumnThatTheSalvageOfAnOlderBackupErasedDoesNotReadAsNull`.

**Cost.** None.
