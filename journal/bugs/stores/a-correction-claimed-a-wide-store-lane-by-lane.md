# A correction claimed a wide row store lane by lane

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N50.

Bug N50, which the fix of B25 caused. Found by an independent test of the fixes to writing.

**How it showed.** Beside one busy lane, a correction of one row in a store of 2,048 lanes took 2,049 claims and 19 s, while the writers of the first lanes waited.

**Cause.** It gathered the lanes in one commit each.

**Fix.** It takes free lanes in growing runs, and needed 13 claims.

**Test.** `CorrectorIT.aCorrectionGathersManyLanesInFewClaims`, which was not run without the fix.

**Cost.** None.
