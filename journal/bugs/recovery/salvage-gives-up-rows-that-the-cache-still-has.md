# A salvage gives up rows that the cache still has

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/60.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store loses confirmed rows, as after a failover. Queries still give every row, from the cache. The salvage gives the rows up without naming that copy, the export has none of them, and the discard asks for no number. So fedcat throws away its own last copy.

**The cause.** The salvage sets no mark on the cache, and KeptReader.read reads only logs, row stores and data files. The cache counts as recomputable even when its source is lost.

**Fix.** Before its commit, the salvage of a row store or a log copies the cached rows that it gives up, and those of lost corrections, to `rescued/` in the file store. It takes every cached file, also one that queries no longer use because a later write is lost too. The export reads those files, and only a discard deletes them.

**Test.** `LastCopiesIT`.

**Cost.** A salvage reads the source's cache, and needs the file store to answer. It stops at a damaged cached file until that is deleted.
