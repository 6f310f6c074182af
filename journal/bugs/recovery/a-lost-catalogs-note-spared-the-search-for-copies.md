# A lost catalog's note spared the search for copies

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N117.

Bug N117, a gap in the fix of A35. Found by an independent test of the fixes to salvage.

**How it showed.** After a restore, a hand-off that copied nothing was never searched, and 100 records were trimmed without a discard.

**Cause.** The note of how far the search had come lies beside the log, and so outlived the catalog whose hand-offs it was about.

**Fix.** The note counts only up to the backup's start. [So does a hold](../workers/a-stale-proof-spared-the-search-for-copies.md).

**Test.** `HoldsTest.aRestoreTakesBackTheSearchForCopiesThatItsBackupDoesNotHave`.

**Cost.** Those records are searched again.
