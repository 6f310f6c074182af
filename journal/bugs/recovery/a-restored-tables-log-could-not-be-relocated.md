# A restored table's log could not be relocated

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: operator/30.

Found by an independent test of [the fix that brought it in](a-collector-trimmed-a-table-that-had-just-arrived.md). No release had it.

**How it showed.** A backup from before a collected hand-off was restored, and the log still had every record. Its relocation to a whole copy was refused because of "another table's collector".

**Cause.** The relocation took the floor that the lost catalog had left for a trim under way on the copy.

**Fix.** A floor counts only if it is above the old location's. If that is gone, a restored table's counts as inherited.

**Test.** `RestoredCatalogIT.aLogWhoseRecordsTheLostCatalogHadLetGoCanBeRelocated`.

**Cost.** None.
