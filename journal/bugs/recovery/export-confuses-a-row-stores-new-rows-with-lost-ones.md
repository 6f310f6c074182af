# An export confuses a row store's new rows with lost ones

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/61.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** After a backup, rows are ingested into a row store, and a statement deletes one. After the restore, other rows are ingested, and one of those is deleted. The export lists a new, live row under 'deleted', which the guide says to delete, and the lost live row is not in 'missing'.

**The cause.** A restored table gives a row store's positions out again, and Comparison.judge applies the dead files of both histories by origin alone. This is recovery/10 and 11 for a row store, so raising Edits.written does not mend it.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/61-export-confuses-a-row-stores-new-rows-with-lost-ones.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
