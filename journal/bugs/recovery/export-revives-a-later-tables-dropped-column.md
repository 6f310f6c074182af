# Export revives a later table's dropped column

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/42.

Found by an independent test of the fixes to recovery, at cc470ae1.

**How it showed.** A table is created after the backup. A column is dropped, and one of the same name is added, which is null in every row. After the restore the table is created again. The export's 'missing' has the dropped values under the new column.

**The promise.** docs/recovery.md, 'missing' has "the newest version of each row". It is recovery/64, for a later table.

**The cause.** ExportColumns knows a namesake only if the store has a mapping, and a lost table's has none.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/42-export-revives-a-later-tables-dropped-column.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
