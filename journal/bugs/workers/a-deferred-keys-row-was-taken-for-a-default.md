# A deferrable key's row was lost to the rule for defaults

Date: 2027-01-09. Area: workers. Status: fixed. Ids: clients/01.

Found by reading [the fix of keyed/63](a-column-default-kept-a-deleted-row.md), and by an independent test of the connectors on the real Debezium.

**How it showed.** One transaction inserted a key of which the table had a row, and deleted that key. The delete had no JSON schema, and values that were neither row's.

- Under a deferrable key, the source kept the new row. The table lost it if a statement had updated the old one, or a column had been added since. That held for all Avro.
- In a local log, a row that a statement had inserted made the deleted one stay.

**Cause.** Such values may be the columns' defaults, or those of the source's old row. The rule chose by the kind of log.

**Fix.** It goes by evidence.

1. An Avro schema names the defaults. A value in a column without one proves a whole row.
2. A statement marks the keys that it inserts. The source had any other row, so the delete may mean it.
3. So it may if it equals the old row but for added columns.
4. In a local log, a grave at the insert's place stands for the header of a change of key.

**Test.** In `DebeziumRecordsIT`: `aDeferredKeyKeepsItsNewRowIfTheTablesCopyOfTheOldOneDiffers` and `aDefaultInADeleteKeepsNoStatementsRowInALogWithoutHeaders`.

**Cost.** One mark for each key that a statement inserts into a table that Debezium feeds. Without a schema such a delete is still listed as a bad record, since [a missed delete gives the same records](../../decisions/a-delete-names-its-row.md#what-no-rule-can-decide).
