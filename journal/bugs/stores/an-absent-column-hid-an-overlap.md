# An absent column hid an overlap

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/57.

Found by an independent test of outside formats.

**How it showed.** A table without a key was attached with `--absent` to a lake that had the rows of its log. The check and `verify` passed, and each row showed twice.

**Cause.** Rows were compared by all columns, also those that are null in the attached rows by definition.

**Fix.** They are compared by the columns that the attached table has.

**Test.** `AttachedTableIT.anAbsentColumnHidesNoOverlapInATableWithoutAKey`.

**Cost.** None.
