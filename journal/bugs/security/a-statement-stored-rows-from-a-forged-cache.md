# A statement stored rows from a forged cache

Date: 2027-01-09. Area: security. Status: fixed. Ids: core/04, K24.

Found by an independent test of the core. The known issues had admitted it.

**How it showed.** A process that could write only to `cache/` replaced a cached file. An `UPDATE` and an `INSERT ... SELECT` then stored its values for good.

**Cause.** Only movers checked vouchers, and only from level 13 on. Statements, late corrections and keyed tables read the cache as queries do, and pruned by the index's unsigned bounds.

**Fix.** They go through `SignedFiles`, which takes a file's positions and bounds from its signed footer, and checks the signature again as it reads. All else is read from its store. To read only the stores was simpler, but each batch of corrections would have decoded the whole log. Movers take no cached file below level 13. Queries still believe the cache, since fronts cannot sign and other engines open files by their paths.

**Test.** `ForgedCacheIT`, and the late corrections of `VouchersIT`.

**Cost.** A statement reads cached rows through Java, and unsigned or patched files from their store. Hand-offs at level 12 decode the log again. Neither was timed.
