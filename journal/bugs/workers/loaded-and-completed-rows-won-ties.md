# Loaded and completed rows won ties as a statement's do

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/07, keyed/08.

Found by an independent test of keyed tables.

**How it showed.** In a table ordered by commit time, a transaction's second update was lost if the row had a long value. `--drop-duplicates` kept a loaded row, and dropped the newer record.

**Cause.** Every row that an edit added counted as a statement's.

**Fix.** From level 14 on, an origin names its author. `Precedence` ranks a load's row below a record's, and a completed row as a record.

**Test.** `DebeziumRecordsIT.aCompletedRowLosesATieToALaterRecord` and `UpsertCommandIT.aLoadedRowLosesToALaterRecord`.

**Cost.** Rows from before level 14 still count as a statement's.
