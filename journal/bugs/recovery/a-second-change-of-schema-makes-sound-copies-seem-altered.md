# A second change of schema makes sound copies seem altered

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/70.

Found by an independent test of the fixes to recovery, at dcc02de7.

**How it showed.** A float is widened, or a column is added whose key is already sent. If the records move and the schema changes again before a collector's round, the sound log is trimmed no more until a discard. b23ec63d keeps nothing.

**Cause.** `ColumnHistory` requires equal values from the start of the log at the change on, but the marks reached to its end, and the next alter drops them.

**Test.** `harness/known-issues/run recovery/70`.
**Fix.** Such a column of a log must be equal only from the start at the table's last change on.

**Test.** `AlteredCopiesIT.norDoesAChangeThatDropsTheMarksByWhichRecordsWereMoved`.

**Cost.** A null in its place passes for a few more records.
