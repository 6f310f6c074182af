# Checking an older backup spoiled the salvage of a newer one

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N59.

Bug N59b. Found by an independent test of the operator's tools.

**How it showed.** A backup in which a lane was empty was restored and checked, and nothing was written. The salvage of a newer backup then left 0 of 100 rows.

**Cause.** The first takeover had brought the empty revision back. The newer backup's revision then seemed lost and not collected, and the salvage went back to the empty one.

**Fix.** A takeover undoes that, if nothing has been written since.

**Test.** `RowStoreContract.theTakeoverForAnOlderBackupDoesNotSpoilTheSalvageOfANewerOne`.

**Cost.** None.
