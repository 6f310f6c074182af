# An export undoes a correction to null

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/60.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** After a backup, a column is added, a row is ingested into the row store, and a correction sets that column to null. After the restore, the export's 'missing' has the value that was corrected away. The confirmed version is in no directory, and the discard does not count it.

**The cause.** ExportColumns.valuesOf leaves out the nulls of fields that the table does not map, as for any later column or dropped table. The older version then covers the newer (RowCopy.covers), and takes its place in Comparison.distinct.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/60-export-undoes-a-correction-to-null.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
