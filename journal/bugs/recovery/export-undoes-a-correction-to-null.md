# The export undid a correction to null

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/60.

**Found by** a second independent test of the operator's tools.

**How it showed.** `missing` had the value that had been corrected away, and the confirmed version was nowhere.

**Cause.** A null in a column that the table had lost counted as no such column, so the older version covered the newer.

**Fix.** Such a null is a value. A column with only nulls is still left out of the files.

**Test.** `LaterDefinitionsIT.aLostColumnsCorrectionToNullIsTheNewestVersion`.

**Cost.** None.
