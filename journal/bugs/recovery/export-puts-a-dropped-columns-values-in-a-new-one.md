# An export puts a dropped column's values in a new one

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/64.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A column is dropped, and one of the same name is added, which is null in every row. The snapshot's file is lost and the table salvaged. The export writes the dropped values under the new column, the guide's ingest takes them without a word, and queries show them again.

**The cause.** ExportColumns.placeOf matches an unmapped field of a file to a present column by name. That is meant for columns that a restore lost, but is also done for one that this catalog dropped.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/64-export-puts-a-dropped-columns-values-in-a-new-one.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
