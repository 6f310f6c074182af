# The health counted deleted rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: newcomer/06.

Found by an independent test that followed the manual as a newcomer.

**How it showed.** `table health` showed 105 rows for a table of 90.

**Cause.** The inspector counted the stored rows.

**Fix.** `DeadCount` finds each source's dead rows whenever its bounds or the dead files have changed.

**Test.** `EditorIT.theHealthCountsNoDeadRow`.

**Cost.** For an edited table, a pool reads the origins of its row store, and of each file that may hold a dead row. It rests fifty times as long as that takes, so a large table's count may lag.
