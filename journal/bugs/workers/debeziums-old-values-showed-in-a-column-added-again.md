# Debezium's old values showed in a column that was added again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/42.

Found by reading [an earlier fix](../catalog/an-added-column-showed-a-dropped-ones-values.md).

**How it showed.** A column was dropped and added again. A change from before the drop showed the dropped value in it, if it had not been published yet, or if Debezium repeated it.

**Cause.** Debezium sends a column only under its name, and a new column's mark hides only published records.

**Fix.** After its drop, `schema drop-column` publishes all that the log has, or waits for the pool to. It comes after the drop, since that may be what a stopped lane waits for.
In a table that is ordered by `source.lsn`, a repeated change leaves its row in place if it would only fill nulls of columns behind a dropped one.

Two other ways were rejected. Hiding changes by `source.ts_ms` would null true values whenever two clocks differ. A new key, as in other tables, is one that Debezium never sends.

**Test.** `UpsertCommandIT.aChangeFromBeforeADropShowsNoValueInAColumnThatIsAddedAgain`, `DebeziumRecordsIT.aReplayShowsNoDroppedValueInAColumnThatWasAddedAgain`.

**Cost.** The command opens the table's stores. Beside a stopped lane it waits for 15 s, and warns.

**After that warning, or a drop through the API,** `schema add-column` looks for the drop in the history. If an unpublished record's timestamp lies before it, the command first publishes the log, and refuses if that stands still.
A wrong clock can only make it publish sooner, as a pool would. Publishing before every add was rejected: it nulls the values of a column that the source got while the pool was stopped.
The test is `UpsertCommandIT.norDoesItAfterADropThroughTheApi`.

**What is open.** keyed/42 remains for an add through the API, after the history has passed, or without access to the log.
A format level would not help. The catalog cannot see a log, so a record that was appended just before the drop and one just after the add leave it in the same state, and leave the log with the same bytes. Only two clocks tell them apart.

**What no design can mend.** A change may first reach the log after the column was added again. Its bytes and its position are then those of a later change of a source that kept its column.

## How it ended

[A field serves one column](../../decisions/a-field-serves-one-column.md). The test is `FormerFieldsIT`.
