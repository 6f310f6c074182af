# A drop freed the bad records that a restore had kept

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/12.

**Found by** an independent test of earlier leads.

**How it showed.** After a restore and a drop, the collector deleted a file of bad records that nobody had given up.

**Cause.** `IcebergStore.vacate` did not ask for the keep mark before it deleted them.

**Fix.** It does.

**Test.** `NotFoundIsNotEmptyIT.aDropLeavesTheBadRecordsThatARestoreKept`.

**Cost.** None.
