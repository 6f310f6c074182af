# A column's default keeps a deleted row

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/63.

Found by an independent test of the fixes to keyed tables and trimming.

**How it showed.** The source has the default replica identity and a NOT NULL column with a default, and sends JSON without schemas. One transaction inserts and deletes a key that a statement had inserted. The deleted row stays, and no bad record says so. b23ec63d deletes it.

**Cause.** Debezium fills the `before` of the delete with the default. `RowImages.mayBeOnlyAKey` knows defaults only from a JSON schema, so by the code not in Avro either. `DoubledKeys` then marks the table as deferrable.

**Fix.** A topic's delete without a schema whose values are no known row's no longer proves a deferrable key. Unless something else speaks for one, it deletes the row, and is set aside as in doubt.

**Test.** `DebeziumRecordsIT.aDefaultInADeleteWithoutASchemaKeepsNoRow`.

**Cost.** If the key was deferrable after all, the table lacks the source's row, and only that bad record says so. The records are the same in both cases.
A local log has no headers to show a change of key. There the same rule lost a row of shifted deferred keys, so such a delete kept the row. [Both were mended later](a-deferred-keys-row-was-taken-for-a-default.md).
