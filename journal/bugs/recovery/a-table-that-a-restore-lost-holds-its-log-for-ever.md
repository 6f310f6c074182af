# A table that a restore lost holds its log for ever

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/64.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A second table begins to read a log after the backup. After the restore that table does not exist, but its hold does. The log is never trimmed again, the collector gives no reason, and 'backup discard' of the lost table answers unknown_table.

**The cause.** Only the collector of a table of that name turns such a hold into a keep mark (Collector.keepOlderHolds). KeptData.addIfItKeeps looks only for keep marks, and the check leaves none for a hold whose table the catalog lacks.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/64-a-table-that-a-restore-lost-holds-its-log-for-ever.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
