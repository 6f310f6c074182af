# A purge passes rows that a restore keeps

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/65.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row moves from the log to the row store after a backup. After the restore it is deleted and purged. The purge says 'Erased 1 dead row' and exits with 0, with no line 'stuck'. The row store still has the row, and 'backup export' writes it out.

**The cause.** Leftovers.searchRows reads only the positions below the cut's end, at the cut's revision. What a restore or a salvage keeps lies beyond them, or in its own SQL tables, and noteKept is called only if a moved row was found.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/65-purge-passes-rows-that-a-restore-keeps.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
