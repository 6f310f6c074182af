# A signed patch was masked by the wrong rows

Date: 2027-01-09. Area: queries. Status: fixed.

Found by `PatchesIT.everyReaderAgreesWithTheStoreThroughARandomHistory`, in one run of four. [Signing corrections](../../decisions/signed-corrections.md) brought it, and no release had it.

**How it showed.** A front's cover had the outdated version of a row that was corrected twice.

**Cause.** A signed file of fresh rows is named `.sorted`, and so patches were too. If what was left of a patch spanned as many positions as the file had rows, its mask was worked out as if those were its rows.

**Fix.** No patch gets that name.

**Test.** `PatchesIT.aPatchIsNeverTakenForAFileOfNeighbouringRows`.

**Cost.** None.
