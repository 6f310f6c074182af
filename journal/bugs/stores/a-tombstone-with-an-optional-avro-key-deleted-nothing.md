# A tombstone with an optional Avro key deleted nothing

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/58.

Found by an independent test of the clients and connectors.

**How it showed.** A keyed table has a string key, and its topic's keys are Avro records under a schema that is a union of null and the record, as for
an optional struct. A tombstone deletes nothing, and nothing reports it. That breaks P102 and keyed-tables.md (a tombstone's key may have a field for
each key column, in Avro).

**Cause.** RecordDecoder.hasFields takes only a schema of the type RECORD for one with fields. So Tombstones takes the whole record, as JSON text, for
the key.

**Fix.** A union with a record has fields too.

**Test.** `RecordDecoderTest.aTombstonesKeyMayBeAnOptionalRecord`.

**Cost.** None.
