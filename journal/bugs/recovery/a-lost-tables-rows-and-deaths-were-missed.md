# A lost table's deaths were in no export, and its rows in none after a second restore

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/41, recovery/43.

**Found by** an independent test of the fixes to recovery.

**How it showed.** Its successor showed a deleted record of their log again, unreported. After a second restore the export was empty.

**Cause.** Deaths went by the id of the table, and lost namesakes were sought only for a table that was younger than the last restore.

**Fix.** They are sought after any restore. A record that had died in one is listed under `other`.

**Test.** `LaterDefinitionsIT.aLostTablesRowsAndDeathsAreStillFoundAfterASecondRestore`.

**Cost.** None.
