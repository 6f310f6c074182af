# Rows that were published after their discard are not missing

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/77.

**Found by** an independent test of the fixes to recovery, at e60d6454. It also shows at 59b5f621.

**How it shows.** A log is attached after the backup, and its rows move. After the restore their file is discarded. The log is then attached again, and the table shows them. They move, and that file is lost. The salvage's export has them in `other`, so following the guide loses them.

**Cause.** `DiscardedRows.add` notes the origins of a log that the table does not have. The note still counts after the table has published those very records.

**Fix.** A discard's note speaks only of the logs whose identities it has.

**Test.** `DiscardedRowsIT.aNewLogsRowsAreMissingThoughThoseOfALostNamesakeWereDiscarded`. The finder's script passes too.
