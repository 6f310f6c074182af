# A detached store took the note of the table's places along

Date: 2027-01-07. Area: stores. Status: fixed. Ids: N226.

Bug N226. Found by an independent test of the fix of [A36](../recovery/a-salvage-missed-a-store-that-came-after-its-backup.md).

**How it showed.** After a backup, the file store was relocated, and the row store was emptied into it and detached. The salvage of that backup gave up all ten rows, and said nothing of the new place.

**Cause.** The note was in the row store's first lane, which the collector deleted. A log that was detached before a collector's round never got a note.

**Fix.** Before the collector frees a detached log or row store of a living table, it leaves the note there. A row store keeps it apart from its lanes.
It goes once the table has been dropped and the horizon has passed that.

**Test.** `ChangedStoresSalvageIT.rowsComeBackWhoseStoreWasDetachedAndFreed` and `RowStoreContract.aDetachedStoreKeepsItsNoteUntilItsTableIsGone`. The case was also run on the real programs, with SQLite and PostgreSQL.

**Cost.** A detached row store keeps one small database or schema, named `note`. It stays for good if another table takes the dropped one's name before a collector has run.
An operator who deletes a detached store deletes its note too, so the runbook still asks them to think of such changes.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
