# A long record stops a salvage that does not need it

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N249.

Bug N249, which is open, and which [the fix of N235](../workers/a-row-of-many-long-values-ended-every-pool.md) brought in. Found by an independent test of that fix.

**How it shows.** Another producer's record of 25 MiB lies unmoved in a log. A salvage with a heap of 768 MiB fails on it, and asks for a larger heap. Nothing is lost.

**Cause.** `LogRecords` reads 1,024 positions ahead, and fails at any record among them that is too long.

**No fix was tried**, for lack of time to test one. It could end its block at that record. The fix of N235 stays, since without it such a row can end every pool.

**Since then** it was fixed, and its script removed.
