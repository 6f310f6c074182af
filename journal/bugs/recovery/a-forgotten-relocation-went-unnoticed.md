# A catalog that went back over a relocation went on at the old location

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/05.

**Found by** an independent test of the operator's tools.

**How it showed.** Confirmed loads were gone and a deleted row was back. Collectors and loads succeeded.

**Cause.** The guard asks the location that the catalog knows, and all later evidence was at the new one.

**Fix.** After its commit, a relocation of a row or file store leaves a notice with its version at the old location. Workers whose table is older stop. A change of the definition at a later version ends that, so this guard is weaker than the counts. Nothing at the new location is deleted either way.

**Test.** `ForgottenWritesIT.aForgottenRelocationStopsTheWorkersAtTheOldLocation`.

**Cost.** Each write to a row or file store reads the store's notices.
