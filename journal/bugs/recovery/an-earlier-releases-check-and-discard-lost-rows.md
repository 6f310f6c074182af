# An earlier release's check and discard lost rows

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: core/60, core/61.

Found by an independent test of backups and recovery.

**How it showed.** `backup check` of 3e28f9b0 passed over a relocation's notice, and its `backup discard` erased a confirmed row without counting it.

**Cause.** The catalog served those commands whatever level they supported.

**Fix.** The list of restores, with which every check and export begins, needs a client of the catalog's level. A restored table's retention, which was all that the discard needed, needs level 12.

**Test.** `WholeBackupsIT.anEarlierClientCanNeitherCheckNorDiscardARestoredTable`.

**Cost.** Collectors of 3e28f9b0 are refused restored tables.

**What is left.** By reading, the discard of 3e28f9b0 can still give up what a salvage kept of a table that was never restored or edited.
