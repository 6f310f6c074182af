# A discard refused the export's number

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** the simulation's seed 2000003.

**How it showed.** The export had 16 rows, and the discard asked for `--give-up 15`.

**Cause.** Only the export counted the table's rows that are equal to dead ones, as after a repeated load.

**Fix.** Both count with the same code.

**Test.** `RestoredEditsIT.aDeletedRowThatIsLoadedAgainUnderAnotherOriginIsNamed`, and that seed.

**Cost.** If rows of lost statements had died, a discard reads the table once more.
