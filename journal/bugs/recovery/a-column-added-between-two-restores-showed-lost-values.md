# A column that was added between two restores showed the values of a lost one

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N57.

Bug N57. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** A restored table was given a column, backed up, restored again and salvaged. The new column showed the values of one that the first restore had lost.

**Cause.** The two had one id. The salvage left out only the columns that were added after the last restore, though it read what the first catalog had written.

**Fix.** It reads each snapshot and each row-store lane with the columns from before the restore that ended its writer's catalog.

**Test.** `OldBackupIT.aColumnThatWasAddedBetweenTwoRestoresDoesNotShowALostColumnsValues`.

**Cost.** The chosen snapshot is listed twice.
