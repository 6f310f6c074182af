# A discard hides a new log's lost rows

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/76.

**Found by** an independent test of the fixes to recovery, at e60d6454. It does not show at 59b5f621.

**How it shows.** A log is attached after the backup, and its rows 3 and 4 move. After the restore they are exported, ingested and discarded. A new log is attached under that name, and gets the rows 5, 6 and 7. Their file is lost. The salvage's export has only 7 in `missing`, so following the guide loses 5 and 6.

**Cause.** [The discard's note](a-second-salvage-exported-discarded-rows.md) has the identities of only those logs that the table had then. `DiscardedRows.contains` lets a note without one match any log of that name.

**Fix.** A discard's note speaks only of the logs whose identities it has.

**Test.** `DiscardedRowsIT.aNewLogsRowsAreMissingThoughThoseOfALostNamesakeWereDiscarded`. The finder's script passes too.
