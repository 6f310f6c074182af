# A default that stood for a null was stored

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/83, keyed/84.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** With Kafka Connect's default for `replace.null.with.default`, a null read as its column's default.

**Cause.** We believed that a record cannot show that setting. A change can: Debezium leaves `source.snapshot` null, and such a converter writes its default, `"false"`.

**Fix.** Such a change is a bad record if an optional column holds its default. The message names the setting.

A snapshot's row remains open, and no reader can mend it. We ran Debezium 3.7.1 with both settings: `source.snapshot` has a value there, so a null under one setting gives the same record as the default under the other. A record without a schema names no default.

**Test.** `DebeziumRecordsIT.aDefaultThatMayStandForANullStopsItsLane`, `AvroRecordsTest.aDefaultThatMayStandForANullDoesNotFit`.

**Cost.** A table whose connector lacks the setting stops at the first such change, also if its source has no null.

**The health** names the setting at the first streamed change that shows it, if its schema gives one of the table's columns a default. No lane stops for that. It lasts until a change shows the right setting, or the pool restarts and waits for the next change.
The test is `DebeziumRecordsIT.theHealthNamesAConverterThatHidesNullsBeforeAChangeHoldsADefault`, and both settings were run on the real connector.

What was left open here [is fixed since](../workers/a-snapshots-null-was-published-as-its-default.md).
