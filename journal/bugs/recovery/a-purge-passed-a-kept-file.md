# A purge passed a kept file that had the row

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/44.

**Found by** an independent test of the fixes to recovery.

**How it showed.** The row had been exported and ingested, and so had a new origin.

**Cause.** Kept files were searched only by origin.

**Fix.** A purge is stuck while a file store keeps anything.

**Test.** `PurgeIT.itIsStuckWhileAKeptFileMayHaveTheRowUnderAnotherOrigin`.

**Cost.** None.
