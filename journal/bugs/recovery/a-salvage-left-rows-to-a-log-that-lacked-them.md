# A salvage left rows to a log that lacked them

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N165.

Bug N165. Found by an independent test of the operator's tools.

**How it showed.** A log was copied and relocated after a backup. The salvage brought back 10 of 20 rows without a remark, `verify` passed, and the discard deleted the only copy of the rest.

**Cause.** A salvage leaves a moved row out if a publisher will take its record from the log again. It never asked whether the log reached that far.

**Fix.** It asks, and stops with an error if the log ends sooner. The error names two ways on: to relocate the log, or to detach it, after which the rows come back from the files. Both gave all 20 rows.
The rows cannot simply be added beside such a log, which would give their positions to other records.

**Test.** `OldBackupIT.movedRowsThatTheLogDoesNotReachComeBackOnce`, and the finder's script.

**Cost.** One more step for the operator in that case. A log that went back and has since grown past those positions is [caught by another check](a-salvage-left-rows-to-a-log-that-had-grown-again.md).

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
