# A lost column's values went to a column that is named like its field

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found** as a lead of an independent test of recovery.

**How it showed.** A restore lost a table's fourth column, whose values were in a row store. The table then got a column named `c4`, as its fifth. The export put the lost values there, and an ingest took them.

**Cause.** A row store knows only its fields, `c1`, `c2` and so on. The export matches what no mapping explains to the columns by name.

**Fix.** Such a field gets a `_` if a column of its name has another field. The ingest then stops and names it.

**Test.** `LaterDefinitionsIT.aLostColumnsValuesDoNotGoToAColumnThatIsNamedLikeItsField`.
