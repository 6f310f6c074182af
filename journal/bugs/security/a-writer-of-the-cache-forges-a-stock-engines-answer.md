# A writer of the cache forges a stock engine's answer

Date: 2027-01-09. Area: security. Status: open. Ids: engines/74, K24.

**Found** as what the fix of core/70 left.

**How it shows.** A process that may write only below `cache/` replaces a cached file and its index. PyIceberg then gets its values through a front.

**Cause.** A front has only that right, so it cannot sign, and engines open the files and the metadata by their paths. A front that took only signed files would still leave its own metadata open to such a writer.

**Fix.** None was built.

**Test.** `harness/known-issues/run engines/74`.
