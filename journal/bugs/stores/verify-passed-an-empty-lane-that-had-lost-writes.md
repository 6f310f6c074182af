# Verify passed an empty lane that had lost writes

Date: 2027-01-07. Area: stores. Status: fixed. Ids: N215.

Bug N215. Found by an independent test of the operator's tools.

**How it showed.** A row store went back to an older copy while its lanes showed no rows. Every write and the collector failed, but `verify` exited with 0.

**Cause.** It looked at a row store only through the splits that it read, and an empty lane has none.

**Fix.** It asks each empty lane whether it holds the cut's revision. So does `backup check`, which verifies in the same way.

**Test.** `VerifyIT.aRowStoreThatHasLostWritesFailsEvenIfItShowsNoRows`.

**Cost.** One query for each such lane.
