# A repeated relocation put confirmed deletions in doubt

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/46.

**Found by** an independent test of the fixes to recovery.

**How it showed.** The row was under `other` and not under `deleted`. The first fix of the export had caused that.

**Cause.** The restore's beginning was noted only at the old location.

**Fix.** A relocation copies those notes.

**Test.** `RestoredEditsIT.aRepeatedRelocationLeavesNoDoubtAboutADeletion`.

**Cost.** None.
