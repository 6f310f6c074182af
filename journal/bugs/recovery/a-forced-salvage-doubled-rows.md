# A forced salvage doubled rows

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N247, N250.

Bug N247, which [the fix of N240](a-salvage-brought-nothing-back-from-a-detached-log.md) brought in. Found by two independent tests of that fix.

**How it showed.** After a restore, the rows of a row store that had been attached after the backup were sent again. A column was added, and the mover then demanded a salvage, which brought the first copies back too.
A like salvage brought back rows that had been discarded. And a table that had been salvaged long before had to be salvaged again after each restore.

**Cause.** Once the definition had changed, writers waited for the rows of any source that the table lacked, also of one that it had never had.

**Fix.** They wait only for a source that the table has had and has detached.

The last check of the promises found the same doubling if a new log was attached under the later source's name (N250), which the fix of N245 had brought in. The same rule now holds there.

**Test.** `RestoredLogsIT.rowsOfALaterRowStoreThatWereSentAgainAreNotMissing`, and the finders' scripts.

**Cost.** The rows of a source that came after the backup come back only if the operator runs the salvage before the first write, as before N240's fix. Rows that were sent again then show twice, since nothing tells them from the first copies.
By the code, a table whose detached log was salvaged may still be asked for a needless salvage after a later restore, if those rows were compacted.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
