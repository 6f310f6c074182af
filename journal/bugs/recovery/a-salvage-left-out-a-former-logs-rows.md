# A salvage took a former log's rows for records of the present one

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N58.

Bug N58b, which the fix of N36 caused. Found by an independent test of the operator's tools.

**How it showed.** A table had changed its log before the backup, and its key repeats. The salvage left out 10 of 20 rows.

**Cause.** A row from a source that the table does not have counted as a record of its log if the lane, position and key agreed.

**Fix.** The catalog says which sources the table has had, and up to which positions. Their rows always come back.

**Test.** `OldBackupIT.aFormerLogsRowIsNotTakenForARecordOfThePresentOne`.

**Cost.** `row-counts` gains `former_sources`.
