# An old backup brought back no row, and one lost file ended a table

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A24.

Bug A24. Found by independent tests of restores and of the stores.

**How it showed.** One fold and one collection after a backup, its table could not be read, although every data file was intact. The loss
of one manifest, of one row, likewise failed every query for good.

**Cause.** Only a row store could be salvaged. No commit left a lost file or a trimmed record out, and nothing looked for rows where they had moved.

**Fix.** `salvage --accept-loss` takes all claims, and commits a snapshot of the files that the store's listing still has, and a later start for each trimmed
lane. A read that fails ends it, since that may be an outage. Every file that it finds is kept until it is discarded.

A restored table that has not been written yet also gets back what it lacks, each origin once: from the fullest snapshot of the catalog that was
backed up, and from the row stores' later positions. Such a table takes no write while it lacks anything, since the salvage could then double rows.

**Test.** `OldBackupIT`, `BrokenStoresIT.aSalvageLeavesOutALostFileAndKeepsAllOthers` and `aSalvageGivesUpNoFileThatIsListedButCannotBeRead`.

**Cost.** The salvage may copy the whole file store. Until a restored table's first write to a row or file store, each write surveys all of its stores, and fails if one
is down; not measured. Files that no snapshot lists are kept but not read: one may be a refused hand-off's, with a row that was deleted since.

This fix caused four bugs, which are fixed too: [N34](a-salvage-let-the-collector-free-the-last-copy.md), [N35](a-salvage-gave-up-records-that-could-be-read.md),
[N36](a-salvage-doubled-the-rows-of-a-renamed-log.md) and [N37](a-salvage-called-a-broken-log-sound.md).
