# `verify` passes a catalog that went back

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/87.

**Found by** an independent test of recovery.

**How it shows.** A sole voter's disk is put back. The collector, a purge and a salvage say that the catalog has gone back. `fedcat verify` says that nothing is missing, and exits with 0.

**Cause.** It does not compare the cut with what was confirmed in the stores, as `ConfirmedRows.requireShown` does.

**Fix.** Before it passes the newest cut, it makes that check too, as far as its caller may read the stores.

**Test.** `ForgottenWritesIT.aReaderCanTellThatRowsAreForgotten`.
