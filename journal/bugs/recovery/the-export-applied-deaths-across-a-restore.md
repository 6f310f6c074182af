# The export applied deaths to other rows of the same origin

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/10, recovery/11.

**Found by** an independent test of the operator's tools.

**How it showed.** It listed new, live rows under `deleted`. A new `UPDATE` moved lost rows from `missing` to `other`.

**Cause.** A restored table gives the origins of lost edits and row-store writes out again, and the export united the dead files of all histories.

**Fix.** The check of a restore notes how far the backup had numbered its rows. A death crosses a restore only below that. Without the note, as after an earlier release's restore, the row is in doubt and goes to `other`. Raising the counter at a restore would have made `verify` report a vast gap.

**Test.** `RestoredEditsIT.aLostDeleteDoesNotReachTheRowsThatGetItsOriginsAgain` and `aNewUpdateDoesNotReachTheLostRowsThatHadItsOrigins`.

**Cost.** None.
