# Dropping a salvaged table freed the last copy of its lost rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N52.

Bug N52, a gap in the fix of N34. Found by an independent review, and then shown by a test.

**How it showed.** A table whose files had been salvaged was dropped. Its row store, which had the only copy of 20 rows, was deleted with no discard.

**Cause.** The collector asked only the stores of a table that still existed whether they had been salvaged.

**Fix.** It also asks those that were detached or dropped. A dropped row store waits while its table's file store cannot be asked.

**Test.** `BrokenStoresIT.theLastCopyOfTheRowsOfALostFileOutlastsADrop`.

**Cost.** Such a table's row stores and its hold stay until a discard.
