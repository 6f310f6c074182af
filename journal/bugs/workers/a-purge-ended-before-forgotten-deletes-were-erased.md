# A purge ended before forgotten deletes were erased

Date: 2027-01-10. Area: workers. Status: fixed.

**How it showed.** On a busy machine, `KeyedTableIT.aPurgeErasesTheOrdersOfForgottenDeletes` once found a file of graves after a purge had reported that it was complete.

**Cause.** A purge waited only for the files of rows. An older version could still list the graves that `--forget-deletes` had given up, so the collector kept them.

**Fix.** It also waits while the retention lists graves and the table has none.

**Test.** `KeyedTableIT.aPurgeWaitsWhileAnOlderVersionHasForgottenDeletes`, which holds that version with a pin.
