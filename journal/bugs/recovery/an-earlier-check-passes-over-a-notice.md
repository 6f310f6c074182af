# An earlier release's check passes over a notice

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: core/60.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store is relocated after a backup, with its notice, and takes a confirmed row. After the restore, 'backup check' of 3e28f9b0 says that the stores hold all of the table, and lifts the quarantine. The table then runs on the stale location, and no export has the row.

**The cause.** That release knows no notices, and the catalog gives it the list of restores and takes its LiftQuarantine whatever level it supports.

**The fix.** The list of restores, with which every check and export begins, needs a client of the catalog's level. A restored table's retention, which was all that the discard needed, needs level 12.

**The test.** `WholeBackupsIT.anEarlierClientCanNeitherCheckNorDiscardARestoredTable`.

**The cost.** Collectors of 3e28f9b0 are refused restored tables.
