# A repeated load revives a deleted row unnoticed

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/99.

**Found by** an independent test of the operator's tools.

**How it showed.** If any lost edit came before a lost load, the repeat that the guide advises brings back rows that had been deleted, and the export lists them just like the file's live rows.

**Cause.** `Comparison.judgeShown` looks for a dead equal only at the same origin, and a lost edit before the load shifts the origins.

**Fix.** The export compares the dead rows of lost edits by their values with the rows that edits have added since the restore, and lists the equal ones in `other`.

**Test.** `RestoredEditsIT.aDeletedRowThatIsLoadedAgainUnderAnotherOriginIsNamed`.

**Cost.** If there are such dead rows, the export reads the table once more.
