# A SQLite lane that was put back slowly stayed lost

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N21.

Bug N21. Found by an independent test of the operator's tools.

**How it showed.** The good copy of a lane arrived over a slow link, beside a running pool. Although it was then complete, `salvage` listed it, and `--accept-loss` gave up 4,900 of 5,000 rows.

**Cause.** The pool opened the lane while half of its write-ahead log was there. SQLite indexed that half, and every process goes by that index for as long as any has the lane open.

**Fix.** A process closes a lane after any failure in it, so that the log is read anew. The runbook now copies beside the lane, and renames.

**Test.** `LaneDatabaseTest.aLaneThatWasOpenedWhileItsLogWasBeingCopiedIsReadAnewAfterAFailure`.

**Cost.** The lane is opened again after each failure.
