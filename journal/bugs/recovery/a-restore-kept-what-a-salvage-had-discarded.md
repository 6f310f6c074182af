# A restore kept what a salvage had discarded

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After a salvage, export, ingest and discard, the catalog was backed up and restored before the row store was collected. The collector kept the rows again, and the export called them missing.

**Cause.** [The first fix](a-collector-keeps-what-a-salvage-has-discarded.md) ignored every note from before a restore, and not only those that the restore had lost.

**Fix.** The takeover notes the ranges of the discards before the backup again, for the restored table. A collector cannot tell those itself, since only an administrator may list the restores. The rows of a discard that came after the backup may be kept again, but are then [in `other`](a-second-salvage-exported-discarded-rows.md).

**Test.** `DiscardedRowsIT.aRestoredTablesCollectorDoesNotKeepThemAgain`, and the simulation's seeds from 2000000 on.

**Cost.** A takeover reads each row store's notes.
