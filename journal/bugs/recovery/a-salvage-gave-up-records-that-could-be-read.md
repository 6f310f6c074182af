# A salvage gave up records that could be read

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N35.

Bug N35. Found by an independent test of the fix of A24, which caused it.

**How it showed.** A restored table read all of its 10 rows. After the salvage that `backup check` asked for, it had none.

**Cause.** The salvage took all below a log's floor for gone. The floor only says what a collector may trim, and a segment stays while it has later records.

**Fix.** Only what is below a lane's first real position counts as lost. A restored table that gets rows back has the records from there to the floor copied
to its files. Any other table keeps them in the log, and the salvage publishes those that it had not published.

**Test.** `OldBackupIT.recordsThatACollectorHasLetGoButThatCanBeReadStayInTheTable`. No test covers a table that keeps them in the log.

**Cost.** The salvage reads those records; not measured.
