# A cancelled commit was confirmed without the synchronous standby

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N96.

Bug N96. Found by an independent test of the clients and stores.

**How it showed.** An ingest's commit waited for a standby that was down, and somebody cancelled that statement. The ingest reported its rows as saved. After the failover they were gone.

**Cause.** PostgreSQL ends such a commit successfully, with only a warning.

**Fix.** A commit with a warning counts as one whose outcome is unknown, so its transaction runs again. No setting of the server can hide the warning.

**Test.** `StandbyLongIT.aWriteWhoseWaitForTheStandbyIsCancelledGoesOnWaiting`.

**Cost.** None.
