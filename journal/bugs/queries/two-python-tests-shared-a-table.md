# Two Python tests shared a table

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K55.

Found by CI.

**How it showed.** The job `python-readers` failed, because a table existed already.

**Cause.** The tests of a process share a catalog, and two had chosen the name `widened`. Renaming one left the next pair to chance.

**Fix.** The rig adds a number to each name.

**Test.** Both tests ask for the name `widened` again, so the job fails without the fix.

**Cost.** None.
