# A writer of the cache forges a stock engine's answer

Date: 2027-01-09. Area: security. Status: a limit. Ids: engines/74, K24.

**Found** as what the fix of core/70 left.

**How it shows.** A process that may write only below `cache/` replaces a cached file and its index. PyIceberg then gets its values through a front.

**Cause.** A front has only that right, so it cannot sign, and engines open the files and the metadata by their paths. A front that took only signed files would still leave its own metadata open to such a writer.

**No check in the front can fix it.** A snapshot needs a manifest list, which a front writes after its cut. The reply names that list by its path alone, and the engine opens it later.
In a trial, PyIceberg loaded a sound table whose rows were all in the file store. The list was then replaced, and the scan gave another table's row. So it did for a plain Iceberg table.
Whoever holds a front's right to write can thus forge that front's answers, in whichever directory it writes.

**What was weighed, and not built.**

| Option | Why not |
|---|---|
| List only signed files, and those that this process wrote | It stops a file that is planted before the load, but the same writer can replace the list after it. Fronts could share no files or copies, also across a restart |
| Another directory for all fronts | Only fronts are given `cache/` alone, so that renames the right |
| A directory and a credential for each front | This does keep fronts apart. But each would need its own copy of all logs and row stores, since workers write to `cache/`. Reading new rows from their stores [made callers wait three times as long](../../decisions/fewer-round-trips-in-the-front.md) |

**Test.** At 9929a886, `harness/known-issues/run engines/74` forges in both ways.
