# A former location was never freed after a restore

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/21.

**Found by** an independent test of the operator's tools.

**How it showed.** After a relocation, a restore, a discard and a drop, its data files stayed for ever.

**Cause.** A restore fenced only the present location, so the former one looked like another catalog's. If the relocation came after the restore, the keep mark stayed there instead.

**Fix.** The check of a restore also fences the former locations that were the same catalog's before. A discard removes their marks. A trial copy that was relocated afterwards still cannot free the original's files.

**Test.** `NotFoundIsNotEmptyIT.aFormerLocationIsFreedAfterARestoreAndItsDiscard`.

**Cost.** The check and the discard read every manifest once more.
