# A salvage gives up rows that the cache still has

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/60.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store loses confirmed rows, as after a failover. Queries still give every row, from the cache. The salvage gives the rows up without naming that copy, the export has none of them, and the discard asks for no number. So fedcat throws away its own last copy.

**The cause.** The salvage sets no mark on the cache, and KeptReader.read reads only logs, row stores and data files. The cache counts as recomputable even when its source is lost.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/60-salvage-gives-up-rows-that-the-cache-still-has.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
