# One lost dead file lost the table

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/32, K2.

**Found by** the project's own list of known issues.

**How it showed.** The table could be neither read nor salvaged.

**Cause.** A dead file had no second copy, and without it no row is known to be alive.

**Fix.** Each is written twice, into two directories. Readers take the twin if the first is lost or damaged. Earlier releases ignore twins. Both are still collected together, so a backup that is older than the retention can lack them.

**Test.** `NotFoundIsNotEmptyIT.aTableOutlivesOneCopyOfItsDeadFile`.

**Cost.** One more synced write for each dead file and each file of graves.
