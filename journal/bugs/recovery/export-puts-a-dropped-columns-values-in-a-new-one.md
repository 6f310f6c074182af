# The export gave a dropped column's values to a new column of its name

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/64.

**Found by** a second independent test of the operator's tools.

**How it showed.** After a salvage, the ingest of `missing` brought them back.

**Cause.** Unmapped fields were matched by name, which is meant for columns that a restore has lost.

**Fix.** They get a column of their own if the same catalog has added the namesake. The ingest then stops and names it.

**Test.** `LaterDefinitionsIT.aDroppedColumnsValuesDoNotGoToItsNamesake`.

**Cost.** None.
