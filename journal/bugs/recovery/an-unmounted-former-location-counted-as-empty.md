# A store's unmounted former location counted as empty

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/08, recovery/09.

**Found by** an independent test of the operator's tools.

**How it showed.** A salvage called its files lost, the export found nothing, and the discard asked for no number. With the volume back, the collector deleted them.

**Cause.** Only the present location was asked for its marker. Elsewhere an empty listing meant an empty store.

**Fix.** A former location keeps its metadata for good, so a place without any is not that location. The census, which salvage, survey and check share, then fails, and the export names it as unreadable. The collector keeps the manifests that lead there. An operator declares it lost by creating one file. A list of former locations in the catalog was considered, but would not cover earlier relocations.

**Test.** `NotFoundIsNotEmptyIT.anUnmountedFormerLocation…` (two tests) and `aFormerLocationThatWasAwayIsFreedOnceItIsBack`.

**Cost.** None.
