# A quarantined copy wrote to the original's log

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: B17.

Bug B17. Found by an independent test of restores.

**How it showed.** An ingest into a quarantined table was refused, but its rows then showed in the original.

**Cause.** Appending to a log needs no claim, so the first call that the quarantine refused came after the append.

**Fix.** Whoever joins a restored table's log first asks for the retention, which the quarantine refuses.

**Test.** `BackupLongIT.aRestoreKeepsLaterFilesAndHoldsTheLogAgainstTheOldCollector`.

**Cost.** One more read of the catalog for each batch, only for tables that are older than the last restore; not measured.
