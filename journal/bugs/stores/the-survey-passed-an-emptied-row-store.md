# The survey passed a row store whose rows had been removed

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N10.

Bug N10. Found by an independent test of the fixes to the stores.

**How it showed.** A PostgreSQL lane's table `versions` was emptied. Queries said that the lane was damaged, but the collector trimmed the log, which had the
only other copy.

**Cause.** `Versions.requireHeld` read only the lane's state, which is in another table.

**Fix.** It also counts the versions that are visible in the range. Each position has exactly one.

**Test.** `SqlStoreContract.aLaneWhoseRowsWereRemovedDoesNotHoldItsRange`.

**Cost.** In each of the collector's rounds the database counts the rows that a row store shows, 100,000 positions in a statement. Not measured. A count does
not notice changed values; a query or `verify` does.
